// Shows a sender the links that it passes on. They are made on request, and kept nowhere.
import { post } from "./api.js";
import { button, copy, empty, fill, h, loading, notice, problem } from "./dom.js";
import { ask, input } from "./forms.js";

const usedRow = ({ name }) => notice(h("p", "The link for ", h("strong", h("bdi", name)), " is used, and works for nobody else. For a new one, choose Revoke and then Reissue, or add another name."));

const secret = (what, name, text) => input(null, text, { readonly: true, dir: null, "aria-label": `The ${what} for ${name}`, onfocus: ({ target }) => target.select() });

const copier = (label, what, name, text, tone = "") =>
  button(`.small${tone}`, label, () => copy(text, `The ${what} for ${name} is copied`), { "aria-label": `Copy the ${what} for ${name}` });

export const linkRow = ({ name, link, message, passphrase }) => [
  h(".secret", h("strong", h("bdi", name)), secret("link", name, link), h(".tools", copier("Copy message", "message", name, message, ".primary"), copier("Copy link", "link", name, link))),
  passphrase && h(".secret", h("span.dim", "Its passphrase"), secret("passphrase", name, passphrase), h(".tools", copier("Copy passphrase", "passphrase", name, passphrase))),
];

const sheetRow = ({ name, link, passphrase }) => `${[name.replace(/^[=+\-"]/, "'$&"), link, passphrase].filter(Boolean).join("\t")}\n`;

// showLinks shows the good links of these names, or all of them.
export function showLinks(id, names) {
  const list = h(".stack", loading("Making the links…"));
  const how = h("p", "Give each house its own, by a way that you trust: the first computer to use a link gets the files. The message has the link, and tells them what to do. You can be offline.");
  ask({ title: "Links", spec: ".wide", content: list });
  post(`deliveries/${id}/links`, { links: names }).then((all) => {
    const links = all.filter((link) => !link.owner);
    fill(list,
      all.length === 0 && empty("No link is good", "They are revoked or have lapsed, or the delivery has ended."),
      links.length > 0 && [how, links.some((link) => link.passphrase) && h("p", "Pass each passphrase on by another way, such as a call. It is not in the message."), h(".secrets", links.map(linkRow)),
        h("details", h("summary", "The message for ", h("bdi", links[0].name)), h("p.note", links[0].message))],
      links.length > 1 && h("", button(".small", "Copy all, for a spreadsheet", () => copy(links.map(sheetRow).join(""), "All links are copied"))),
      all.filter((link) => link.owner && (names || links.length === 0)).map(usedRow));
  }, (error) => fill(list, problem(error)));
}
