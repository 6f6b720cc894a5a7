// The houses that a delivery names, and where each stands.
import { manages, me } from "./api.js";
import { button, card, empty, h, icon, paged, searchBox, table } from "./dom.js";
import { called, fold, shortID, some, when } from "./format.js";
import { showLinks } from "./links.js";
import { isOpen, mayHaveFiles, recipientBadge } from "./states.js";
import { befriend } from "./stranger.js";

// dropped returns the revoked members of a team that still stands.
const dropped = (r) => (r.revoked ? [] : r.team?.filter((member) => member.revoked) ?? []);

// about says who stands behind a line.
function about(r) {
  const admitted = r.member && r.member !== called(r) && `admitted as ${r.member}`;
  if (r.team && r.owner) return h("small", "By an earlier version's link, used by ", h("code", { title: r.owner }, r.owner), admitted && h("bdi", `, ${admitted}`));
  if (r.team) {
    const took = (member) => `; ${called(member)} ${member.state === "complete" ? "signed" : "has the key"}${member.revoked ? ", but is revoked" : ""}`;
    return h("small", h("bdi", `Team of ${some(r.team.filter((member) => !member.revoked || r.revoked).map(called), undefined, 6)}${r.team.filter(mayHaveFiles).map(took).join("")}${dropped(r).filter((member) => !mayHaveFiles(member)).map((member) => `; ${called(member)} is revoked`).join("")}`));
  }
  if (r.browser) return h("small", { title: "A browser saves and checks files, but does not sync them to the disk" }, `Link, used in a browser at ${r.page ?? "a page that the sender did not choose"} by `, h("code", { title: r.owner }, r.owner));
  if (r.link) return h("small", r.owner ? ["Link, used by ", h("code", { title: r.owner }, r.owner), admitted && h("bdi", `, ${admitted}`)] : r.link_lapses && !r.revoked ? `Link, ${r.lapsed ? "lapsed" : "lapses"} on ${when(r.link_lapses)}` : r.page ? "Link for a browser" : "Link");
  return r.id !== me.id && (admitted || !r.name) && h("small", h("bdi", admitted || (r.member ? `Not a contact: ${shortID(r.id)}` : "Not a contact")));
}

export function recipientsCard(edit) {
  let d, filter = "";
  const mayEdit = () => manages(d) && !d.request && d.handed_off && isOpen(d);
  const isOwn = (r) => (r.added_by?.id ?? d.from) === me.id; // only its issuer can show a link
  const isGood = (r) => r.standing !== "revoked";
  function actions(r) {
    const act = (label, onclick, name = label) => button(".small.plain", label, onclick, { "data-key": `${label} ${r.id}`, "aria-label": `${name} ${called(r)}` });
    if (isGood(r)) return [r.lapsed ? act("Reissue", () => edit.restore(r)) : r.link && !r.owner && isOwn(r) && act("Show link", () => showLinks(d.delivery, [r.name]), "Show the link for"), act("Revoke", () => edit.revoke(d, r)),
      dropped(r).length > 0 && act("Add again", () => edit.restoreMembers(r, dropped(r)), "Add people again to")];
    if (r.link) {
      const issued = d.recipients.filter((other) => other.link && other.name === r.name);
      return !issued.some(isGood) && issued.at(-1) === r && act("Reissue", () => edit.restore(r));
    }
    const needsLink = r.owner && !d.recipients.some((other) => other.link && other.name === r.name);
    return [needsLink && act("Reissue", () => edit.restore({ name: r.name, link: true })), act("Add again", () => edit.restore(r))];
  }
  const keepOwner = (r) => manages(d) && r.owner && !r.browser && isGood(r) && !Object.values(me.contacts).includes(r.owner) &&
    button(".small.plain", "Make a contact", () => befriend("this house", r.owner, r.name), { "data-key": `contact ${r.id}`, "aria-label": `Make a contact of ${called(r)}` });
  const row = (r) => h("tr",
    h("td", h("bdi", { title: r.id }, r.id === me.id && !r.team && !r.link ? "You" : called(r)), about(r)),
    h("td", recipientBadge(d, r), r.reason && h("small", r.reason_text), r.standing !== "waiting" && h("small", when(r.revoked_at ?? r.time)),
      r.state === "complete" ? r.revoked && h("small", `took the files and signed on ${when(r.time)}, which does not count`) : r.key_collected && h("small", "has the key"), r.withdrawn && h("small", r.link && !r.owner ? "the link is void: its maker left the network" : "left the network"),
      r.added_by && h("small", h("bdi", `added by ${called(r.added_by)}`)), r.revoked_by && h("small", h("bdi", `revoked by ${called(r.revoked_by)}`))),
    h("td.end", h(".tools", keepOwner(r), mayEdit() && actions(r))));
  const rows = paged(50, (page) => (page.length > 0 ? table(".recipients", ["Recipient", "Status", ""], page.map(row)) : empty("Nobody", filter ? "No recipient matches." : "Recipients are named once the upload is whole.")));
  const words = (r) => [r, ...(r.team ?? [])].flatMap(({ name, member, id }) => [name, member, id]).join(" ");
  const draw = () => rows.show(d.recipients.filter((r) => fold(`${words(r)} ${recipientBadge(d, r).textContent}`).includes(filter)));
  const search = h(".pad.tight", searchBox("Search by name or status", (text) => { filter = fold(text); draw(); }));
  const links = button(".small", [icon("link"), "Links"], () => showLinks(d.delivery), { "data-key": "links" });
  const add = button(".small", [icon("plus"), "Add"], () => edit.add(d), { "data-key": "add" });
  const foot = h("p.foot");
  return {
    el: card("Recipients", [links, add], search, rows.el, foot),
    show(now) {
      d = now;
      add.hidden = !mayEdit();
      links.hidden = !mayEdit() || !d.recipients.some((r) => r.link && !r.owner && !r.lapsed && isGood(r) && isOwn(r));
      search.hidden = d.recipients.length <= 10;
      foot.textContent = (d.partial ? "You see only your own line. " : "") +
        (d.times_claimed ? "Times are by each signer's own clock." : "The record nodes date each receipt. Other times are by each signer's own clock.");
      draw();
    },
  };
}
