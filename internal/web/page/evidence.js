// What a user can save to show who has signed.
import { download } from "./api.js";
import { button, card, fill, h, icon, problem } from "./dom.js";
import { called } from "./format.js";
import { choice } from "./forms.js";

export function evidenceCard(id) {
  const ids = h("dl.ids"), trouble = h(""), about = h("");
  let houses;
  const save = (label, kind) => button(".small", [icon("down"), label], () => {
    const house = about.firstChild?.value ? about.firstChild.selectedOptions[0] : null;
    download(`deliveries/${id}/evidence/${kind}?for=${house?.value ?? ""}`, `delivery-${id.slice(0, 12)}${house ? `-${house.dataset.name}` : ""}.${kind}`)
      .then(() => fill(trouble), (error) => fill(trouble, problem(error)));
  }, { "data-key": kind });
  // A sender can choose one house, whose evidence then names no other.
  function drawHouses(d) {
    const all = d.partial || d.times_claimed ? [] : d.recipients.filter((r) => !r.link || r.owner).map((r) => [called(r) + (r.standing === "revoked" ? " (revoked)" : ""), r.id]);
    if (houses === (houses = JSON.stringify(all))) return;
    const before = about.firstChild?.selectedOptions[0].dataset.name, select = Object.assign(choice("house", { "All recipients": "" }), { ariaLabel: "Whom the evidence names" });
    select.append(...all.map(([name, value]) => h("option", { value, "data-name": name, selected: name === before }, `Only ${name}`)));
    fill(about, all.length > 0 && d.recipients.length > 1 && select);
  }
  return {
    el: card("Evidence", [about, save("Report", "html"), save("CSV", "csv"), save("Proof", "proof"), save("Proof with files", "files.proof")], h(".pad.stack", trouble, ids),
      h("p.foot", "Anyone can check a proof. One with files also shows their names and sizes, so that an outsider can check a copy against it. The report lists them too.")),
    show(d) {
      drawHouses(d);
      fill(ids, [["Delivery", d.delivery], ["Root", d.root], ["Sender", d.from]].map(([name, value]) => value && [h("dt", name), h("dd", h("code", value))]));
    },
  };
}
