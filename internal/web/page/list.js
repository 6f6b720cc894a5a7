// The inbox, and the list of what was sent.
import { events, get, manages, repeat } from "./api.js";
import { board, uploadOf } from "./board.js";
import { heldCards } from "./cards.js";
import { button, empty, fill, h, latest, loading, notice, paged, problem, searchBox, table } from "./dom.js";
import { saveButton } from "./evidence.js";
import { fold, heading, senderOf, sizeOf, some, when } from "./format.js";
import { canReceive, deliveryBadge, inboxBadge, isHeld } from "./states.js";
import { strangerBadge } from "./stranger.js";
import { dangerOf } from "./verdicts.js";

const boxes = {
  inbox: {
    title: "Inbox", lead: "Deliveries that name you. Looking at one does not sign for it.",
    none: ["Nothing has arrived", "If you were given a link, choose Receive by link. Or give the sender your id, which is under Contacts."],
    has: (d) => d.my_standing,
    headings: ["Delivery", "From", "Size", "Sent", "Status"],
    people: (d) => [h("bdi", senderOf(d)), " ", strangerBadge(d)],
    status: inboxBadge,
  },
  sent: {
    title: "Sent", lead: "What you have handed to the relays, and who has signed for it.",
    none: ["You have sent nothing yet", "Choose New delivery to send a file or a folder."],
    has: manages,
    headings: ["Delivery", "To", "Size", "Sent", "Status"],
    people(d) {
      const { to, named } = d.handed_off ? d : uploadOf(d.delivery) ?? d;
      return [h("bdi", some(to ?? [], named)), d.signed > 0 && d.unsigned && h("small", "Not signed: ", h("bdi", d.unsigned)),
        d.as_deputy && h("small", "You are a deputy of ", h("bdi", senderOf(d)), " ", strangerBadge(d))];
    },
    status: (d) => [deliveryBadge(d), d.named > 0 && h("small", `${d.signed.toLocaleString()} of ${d.named.toLocaleString()} signed`)],
  },
};

let known, knownAt; // the last list, shown while a fresh one is read
events.addEventListener("leaving", () => (known = undefined));

export function listView(signal, name) {
  const box = boxes[name], trouble = h(""), unread = h(""), asked = new Set();
  let filter = "", unsigned = false, deputizing = false; // the last says that the user has asked for the titles of those whose deputy she is
  const row = (d) => h("tr",
    h("td", h("a.cover", { href: `#/${name}/${d.delivery}`, "data-key": d.delivery }, h("bdi", heading(d))),
      h("small", [d.version && `Version ${d.version}`, d.title ? d.name : d.name && d.delivery.slice(0, 12)].filter(Boolean).join(" · "))),
    h("td", box.people(d)), h("td.figure", sizeOf(d)), h("td.figure.dim", when(d.handed_off ?? d.offered)), h("td", dangerOf(d, signal, draw) || box.status(d)));
  const rows = paged(50, (page) => {
    if (page.length > 0) return table(".deliveries", box.headings, page.map(row));
    if (unsigned && !filter) return empty("No receipt is missing", "Everyone has signed for what you handed off, unless you cancelled or replaced it.");
    return filter ? empty("Nothing matches", "Try a title, a name or the start of an id.") : empty(...box.none);
  });
  const matches = (d) => fold([d.title, d.name, d.delivery, name === "inbox" ? senderOf(d) : [d.to, d.also]].flat(2).join(" ")).includes(filter);
  const draw = () => known && rows.show(known.filter((d) => box.has(d) && matches(d) && (!unsigned || d.unsigned)));

  // A title is on the relays. Only a contact's is fetched unasked: anyone can name the user, also as a deputy.
  const untitled = () => (known ?? []).filter((d) => !d.name && box.has(d) && (canReceive(d) || d.as_deputy && isHeld(d)) && !asked.has(d.delivery));
  async function readTitles() {
    const strangers = name === "sent" ? untitled().filter((d) => !d.from_name && d.as_deputy) : [];
    fill(unread, !deputizing && strangers.length > 0 && notice(
      h("p", "Titles show by themselves only for your contacts' deliveries. ", h("bdi", some([...new Set(strangers.map(senderOf))])), " named you a deputy, and is not among them."),
      button(".small", "Read the titles", readAll)));
    for (const d of untitled().filter((d) => d.from_name || deputizing && d.as_deputy)) {
      if (asked.has(d.delivery)) continue;
      asked.add(d.delivery);
      const label = await get(`deliveries/${d.delivery}/label`, signal).catch(() => null);
      Object.assign(known.find((now) => now.delivery === d.delivery) ?? d, label);
      draw();
    }
  }
  function readAll() {
    deputizing = name === "sent";
    readTitles();
  }

  fill(rows.el, loading("Reading the records…"));
  draw();
  repeat(signal, 8000, latest(() => get("deliveries", signal), (all) => {
    [known, knownAt] = [all, Date.now()];
    fill(trouble);
    draw();
    readTitles();
  }, (error) => {
    if (!known) fill(rows.el);
    fill(trouble, problem(error, `This page keeps trying${known ? `, and shows the list as of ${when(knownAt)}` : ""}.`));
  }));
  let states;
  events.addEventListener("transfers", () => states !== (states = board.transfers.map((t) => t.state).join()) && draw(), { signal });
  const unsaved = h(""), tools = name === "sent" && h(".bar",
    h("", h("label.check", h("input", { type: "checkbox", "aria-label": "Only those not signed for", onchange: ({ target }) => { unsigned = target.checked; draw(); } }), "Only those not signed for")),
    saveButton("History as CSV", "log.csv", "history.csv", unsaved));
  return [
    h("header.top", h("", h("h1", box.title), h("p.dim", box.lead)), searchBox("Search", (text) => { filter = fold(text); draw(); readAll(); })),
    tools && [heldCards(signal), tools, unsaved], trouble, unread, h("section.card", rows.el),
  ];
}
