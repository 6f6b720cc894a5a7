// Shows a sender the links that it passes on. They are made on request, and kept nowhere.
import { post } from "./api.js";
import { button, copy, empty, fill, h, loading, notice, problem } from "./dom.js";
import { ask, input } from "./forms.js";

const usedRow = ({ name }) => notice(h("p", "The link for ", h("strong", h("bdi", name)), " is used, and works for nobody else. For a new one, choose Revoke and then Reissue, or add another name."));

const row = ({ name, link }) => h(".secret", h("strong", h("bdi", name)),
  input(null, link, { readonly: true, dir: null, "aria-label": `The link for ${name}`, onfocus: ({ target }) => target.select() }),
  button(".small", "Copy", () => copy(link, `The link for ${name} is copied`), { "aria-label": `Copy the link for ${name}` }));

// showLinks shows the good links of these names, or all of them.
export function showLinks(id, names) {
  const list = h(".stack", loading("Making the links…"));
  const how = h("p", "Give each house its own, by a way that you trust: the first computer to use a link gets the files. They start ", h("code", "baton ui"),
    " and paste it, or give it to ", h("code", "baton receive"), ". You can be offline.");
  ask({ title: "Links", spec: ".wide", content: list });
  post(`deliveries/${id}/links`, { links: names }).then((all) => {
    const links = all.filter((link) => !link.owner);
    fill(list,
      all.length === 0 && empty("No link is good", "They are revoked, or the delivery has ended."),
      links.length > 0 && [how, h(".secrets", links.map(row))],
      links.length > 1 && h("", button(".small", "Copy all, for a spreadsheet", () => copy(links.map(({ name, link }) => `${name.replace(/^[=+\-"]/, "'$&")}\t${link}\n`).join(""), "All links are copied"))),
      all.filter((link) => link.owner && (names || links.length === 0)).map(usedRow));
  }, (error) => fill(list, problem(error)));
}
