// What a user can save to show who has signed.
import { download } from "./api.js";
import { button, card, fill, h, icon, problem } from "./dom.js";

// saveButton downloads path as a file called name, and shows a failure in trouble.
export const saveButton = (label, path, name, trouble) => button(".small", [icon("down"), label], async ({ currentTarget: el }) => {
  if (el.ariaBusy) return;
  el.ariaBusy = "true";
  await download(path, name).then(() => fill(trouble), (error) => fill(trouble, problem(error)));
  el.ariaBusy = null;
}, { "data-key": path.split("/").at(-1) });

export function evidenceCard(id) {
  const ids = h("dl.ids"), trouble = h("");
  const save = (label, kind) => saveButton(label, `deliveries/${id}/evidence/${kind}`, `delivery-${id.slice(0, 12)}.${kind}`, trouble);
  return {
    el: card("Evidence", [save("Report", "html"), save("CSV", "csv"), save("Proof", "proof"), save("Proof with files", "files.proof")], h(".pad.stack", trouble, ids),
      h("p.foot", "Anyone can check a proof. One with files also shows their names and sizes, so that an outsider can check a copy against it.")),
    show: (d) => fill(ids, [["Delivery", d.delivery], ["Root", d.root], ["Sender", d.from]].map(([name, value]) => value && [h("dt", name), h("dd", h("code", value))])),
  };
}
