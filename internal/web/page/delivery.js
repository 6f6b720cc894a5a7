// One delivery: its record, its custody, its files, and the changes to it.
import { download, events, get, me, post, repeat } from "./api.js";
import { custodyCard, dangerOf } from "./custody.js";
import { ask, badge, button, card, choice, empty, field, fill, h, icon, latest, loading, paged, problem, searchBox, table, toast } from "./dom.js";
import { askReceive, filesCard } from "./files.js";
import { canReceive, deliveryBadge, expiries, heading, inboxBadge, isOpen, recipientBadge, size, when, who } from "./format.js";
import { peoplePicker } from "./people.js";
import { board, transferList } from "./transfers.js";

// changes returns the sender's dialogs. Each passes the new record to show.
function changes(id, show) {
  const change = async (name, body) => show(await post(`deliveries/${id}/${name}`, body));
  return {
    add(d) {
      const people = peoplePicker(new Set(d.recipients.filter((r) => r.state !== "revoked").map((r) => r.id)));
      ask({ title: "Add recipients", verb: "Add", content: people.el, submit: () => change("add", { to: people.chosen() }) });
    },
    revoke: (r) => ask({
      title: "Revoke this recipient?", verb: "Revoke", tone: ".danger", submit: () => change("revoke", { to: [r.id] }),
      content: h("p", h("strong", h("bdi", who(r.name, r.id))), r.key_collected ? " has collected the key, and revoking can't take that back." : " will not get the key.",
        " If all the others have signed, the delivery then counts as delivered."),
    }),
    expire: () => ask({
      title: "Change the expiry", verb: "Change", submit: (values) => change("expire", values),
      content: field("The relays delete the data", choice("expires", expiries, "7d"), "Counted from now. Nothing is uploaded again."),
    }),
    cancel: () => ask({
      title: "Cancel this delivery?", verb: "Cancel the delivery", tone: ".danger", submit: () => change("cancel"),
      content: h("p", "The relays delete it, and nobody else can receive it. This can't be undone. The record stays."),
    }),
  };
}

function facts(d) {
  const fact = (name, value) => h("", h("dt", name), h("dd", value));
  return h("dl.facts",
    fact("From", d.from === me.id ? "You" : [h("bdi", who(d.from_name, d.from)), !d.from_name && [" ", badge("warn", "Not a contact")]]),
    fact("Size", size(d.bytes)),
    fact("Handed off", when(d.handed_off) || "Not yet"),
    d.times_claimed && fact("Times", "By the signers' own clocks"),
    d.released ? fact("On the relays", "Released")
      : d.kept_until ? fact("Kept until", when(d.kept_until))
      : isOpen(d) && fact("Expires", when(d.expires) || "Never"),
    fact("Signed", `${d.signed.toLocaleString()} of ${d.named.toLocaleString()}`));
}

function evidenceCard(id) {
  const save = (label, kind) => button(".small", [icon("down"), label], () =>
    download(`deliveries/${id}/evidence/${kind}`, `delivery-${id.slice(0, 12)}.${kind}`).catch((error) => toast(error.message)), { "data-key": kind });
  const ids = h("dl.ids.pad");
  return {
    el: card("Evidence", [save("Report", "html"), save("CSV", "csv"), save("Proof", "proof")], ids),
    show: (d) => fill(ids, [["Delivery", d.delivery], ["Root", d.root], ["Sender", d.from]].map(([name, value]) => value && [h("dt", name), h("dd", h("code", value))])),
  };
}

function recipientsCard(edit) {
  let d, filter = "";
  const mayEdit = () => d.from === me.id && d.handed_off && isOpen(d);
  const row = (r) => h("tr",
    h("td", h("bdi", { title: r.id }, r.id === me.id ? "You" : who(r.name, r.id)), h("small", r.state !== "waiting" && when(r.time))),
    h("td", recipientBadge(r), r.key_collected && r.state !== "complete" && h("small", "has the key")),
    h("td.end", mayEdit() && r.state !== "complete" && r.state !== "revoked" && button(".small.plain.dim", "Revoke", () => edit.revoke(r), { "data-key": r.id, "aria-label": `Revoke ${who(r.name, r.id)}` })));
  const rows = paged(25, (page) => (page.length > 0 ? table(".recipients", ["Recipient", "Status", ""], page.map(row)) : empty("Nobody", filter ? "No recipient matches." : "Recipients are named once the upload is whole.")));
  const draw = () => rows.show(d.recipients.filter((r) => `${r.name ?? ""} ${r.id} ${recipientBadge(r).textContent}`.toLowerCase().includes(filter)));
  const search = h(".pad.tight", searchBox("Search by name or status", (text) => { filter = text.toLowerCase(); draw(); }));
  const add = button(".small", [icon("plus"), "Add"], () => edit.add(d), { "data-key": "add" });
  return {
    el: card("Recipients", add, search, rows.el, h("p.foot", "The record nodes date each receipt. Other times are by each signer's own clock.")),
    show(now) {
      d = now;
      add.hidden = !mayEdit();
      search.hidden = d.recipients.length <= 10;
      draw();
    },
  };
}

export function deliveryView(signal, id, box) {
  const top = h("", loading("Reading the record…")), trouble = h(""), files = h(""), custody = h(""), pair = h(".pair"), last = h(""), danger = h("span");
  const edit = changes(id, show), recipients = recipientsCard(edit), evidence = evidenceCard(id);
  let shown, stage;

  function drawTop(d) {
    const sender = d.from === me.id && isOpen(d);
    document.title = `${heading(d)} · baton`;
    fill(top,
      h("header.top", h(".title", h("h1", h("bdi", heading(d))), box === "inbox" && d.my_state ? inboxBadge(d) : deliveryBadge(d), danger),
        h(".tools", sender && [d.handed_off && button("", "Change expiry", edit.expire), button("", "Cancel delivery", edit.cancel)],
          canReceive(d) && button(".primary", [icon("down"), "Receive all"], () => askReceive(id, d.bytes), { "data-key": "receive" }))),
      d.note && h("p.note", { dir: "auto", tabindex: 0 }, d.note), facts(d));
  }

  function show(d) {
    fill(trouble);
    fill(danger, dangerOf(d, signal, refresh));
    if (JSON.stringify(d) === JSON.stringify(shown)) return;
    drawTop((shown = d));
    recipients.show(d);
    evidence.show(d);
    const held = Boolean(d.handed_off) && isOpen(d) && (d.from === me.id || d.my_state !== "revoked"), now = `${held} ${canReceive(d)}`;
    if (now === stage) return;
    stage = now;
    const onlabel = ({ name, title, note }) => show({ ...shown, name, title, note });
    fill(files, (canReceive(d) || d.my_state === "complete") && filesCard(signal, id, canReceive(d), onlabel));
    fill(pair, held && fill(custody, custodyCard(signal, id, d.from === me.id)), recipients.el);
    fill(last, evidence.el);
  }

  const refresh = latest(() => get(`deliveries/${id}`, signal), show, (error) => fill(trouble, problem(error)));
  repeat(signal, 4000, refresh);
  const own = (t) => t.delivery === id && (t.state !== "done" || !t.sending), states = () => board.transfers.filter((t) => t.delivery === id).map((t) => t.state).join();
  let seen = states();
  events.addEventListener("transfers", () => seen !== (seen = states()) && refresh(), { signal });
  return [h("a.back", { href: `#/${box}` }, icon("back"), box === "inbox" ? "Inbox" : "Sent"), top, trouble, transferList(signal, own), files, pair, last];
}
