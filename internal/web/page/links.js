// Shows a sender the links that it passes on. They are made on request, and kept nowhere.
import { get, post } from "./api.js";
import { button, copy, empty, fill, h, loading, notice, problem } from "./dom.js";
import { duration, when } from "./format.js";
import { ask, choice, field, group, input } from "./forms.js";

let recent = ""; // the last passphrase, for as long as the page stays open

// linkTerms' chosen() returns the fields that go beside some links' names, and typed() those that may be stored.
export function linkTerms({ link_expires: expires = 0, link_passphrase: passphrase = "", link_locked: required = false } = {}) {
  const times = Object.fromEntries([...[0, 1, 3, 7, 14, 30].map((days) => days * 86400), expires].map((s) => [s ? `Unless used in ${duration(s)}` : "Never", String(s)]));
  const lapse = choice("link_expires", times, String(expires)), secret = input("link_passphrase", passphrase,
    { required, placeholder: required ? "Enter it again" : "None", "aria-label": "Passphrase", oninput: () => Object.assign(secret, { required: false, placeholder: "None" }) });
  const make = button(".small", "Make one", async () => {
    secret.value = await get("passphrase");
    secret.dispatchEvent(new Event("input", { bubbles: true }));
  });
  return {
    el: h(".stack", field("Links lapse", lapse), group("Passphrase for links", h(".bar", secret, make), "Note it down: baton does not keep it.")),
    offer(on) { secret.disabled = this.el.hidden = !on; },
    typed: () => (secret.disabled ? {} : { link_expires: Number(lapse.value), link_locked: secret.required || secret.value !== "" }),
    chosen: () => ({ link_expires: Number(lapse.value), link_passphrase: (recent = secret.value.trim()) }),
  };
}

const row = ({ name, link, text, lapses }) => h(".secret", h("strong", h("bdi", name), lapses && h("small", ` until ${when(lapses)}`)),
  input(null, link, { readonly: true, dir: null, "aria-label": `The link for ${name}`, onfocus: ({ target }) => target.select() }),
  h(".tools", button(".small", "Copy", () => copy(link, `The link for ${name} is copied`), { "aria-label": `Copy the link for ${name}` }),
    button(".small.primary", "Copy message", () => copy(text, `The message for ${name} is copied`), { "aria-label": `Copy the message for ${name}` })));

// showLinks shows the good links of these names, or all of them.
export function showLinks(id, names) {
  const list = h(".stack", loading("Making the links…"));
  ask({ title: "Pass on each link", spec: ".wide", content: [
    h("p", "Give each house its own, by a way that you trust: the first computer to use a link gets the files. The message says what to do with it. You can be offline."), list] });
  function unlocker(hidden) {
    const secret = input("passphrase", "", { "aria-label": "Their passphrase", onkeydown: (event) => event.key === "Enter" && (event.preventDefault(), load(secret.value)) });
    return notice(h("p", "To show the link for ", h("bdi", hidden.map(({ name }) => name).join(", ")), ", enter the passphrase that it was issued with."),
      secret, button(".small", "Show", () => load(secret.value)));
  }
  function draw(all, passphrase) {
    const links = all.filter(({ link }) => link), hidden = all.filter(({ link }) => !link);
    fill(list, links.length > 0 && h(".secrets", links.map(row)), all.length === 0 && empty("No link is good", "They are revoked or have lapsed, or the delivery has ended."),
      links.some((link) => link.passphrase) && notice(h("p", "Pass this passphrase on by another way, such as the telephone: ", h("code", passphrase))),
      hidden.length > 0 && unlocker(hidden),
      links.length > 0 && h("details.cause", h("summary", "The message"), h("p.note", links[0].text)),
      links.length > 1 && h("", button(".small", "Copy all, for a spreadsheet", () => copy(links.map(({ name, link }) => `${name.replace(/^[=+\-"]/, "'$&")}\t${link}\n`).join(""), "All links are copied"))));
  }
  const load = (passphrase) => post(`deliveries/${id}/links`, { links: names, link_passphrase: passphrase }).then((all) => draw(all, passphrase), (error) => fill(list, problem(error)));
  load(recent);
}
