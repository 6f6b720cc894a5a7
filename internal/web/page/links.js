// Shows a sender the links that it passes on. They are made on request, and kept nowhere.
import { post } from "./api.js";
import { button, copy, empty, fill, h, loading, problem } from "./dom.js";
import { ask, input } from "./forms.js";

const row = ({ name, link }) => h(".secret", h("strong", h("bdi", name)),
  input(null, link, { readonly: true, dir: null, "aria-label": `The link for ${name}`, onfocus: ({ target }) => target.select() }),
  button(".small", "Copy", () => copy(link, `The link for ${name} is copied`), { "aria-label": `Copy the link for ${name}` }));

// showLinks shows the good links of these names, or all of them.
export function showLinks(id, names) {
  const list = h(".stack", loading("Making the links…"));
  ask({ title: "Pass on each link", spec: ".wide", content: [
    h("p", "Give each house its own, by a way that you trust: the first computer to use a link gets the files. They start ", h("code", "baton ui"),
      " and paste it, or give it to ", h("code", "baton receive"), ". You can be offline."), list] });
  post(`deliveries/${id}/links`, { links: names }).then((links) => fill(list,
    links.length > 0 ? h(".secrets", links.map(row)) : empty("No link is good", "They are revoked, or the delivery has ended."),
    links.length > 1 && h("", button(".small", "Copy all, for a spreadsheet", () => copy(links.map(({ name, link }) => `${name.replace(/^[=+\-"]/, "'$&")}\t${link}\n`).join(""), "All links are copied")))),
  (error) => fill(list, problem(error)));
}
