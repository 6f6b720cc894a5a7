// One delivery: its record, its custody, its files, and the changes to it.
import { events, get, manages, me, repeat } from "./api.js";
import { isActive, transfersOf } from "./board.js";
import { changes } from "./changes.js";
import { custodyCard } from "./custody.js";
import { button, fill, h, icon, latest, loading, notice, problem, single } from "./dom.js";
import { evidenceCard } from "./evidence.js";
import { filesCard } from "./files.js";
import { called, heading, order, senderOf, sizeOf, when } from "./format.js";
import { historyCard } from "./history.js";
import { holdersText } from "./holders.js";
import { canReplace } from "./next.js";
import { askReceive } from "./receive.js";
import { recipientsCard } from "./recipients.js";
import { sendNext } from "./send.js";
import { standing } from "./standing.js";
import { canReceive, deliveryBadge, inboxBadge, isHeld, isOpen } from "./states.js";
import { isStranger, strangerBadge, strangerNotice } from "./stranger.js";
import { transferList } from "./transfers.js";
import { dangerBadge } from "./verdicts.js";
import { versionNotice, versionsCard } from "./versions.js";

function facts(d) {
  const fact = (name, ...value) => h("", h("dt", name), h("dd", value));
  return h("dl.facts",
    d.from !== me.id && fact("From", h("bdi", senderOf(d)), isStranger(d) && [" ", strangerBadge(d)], d.from_name && d.from_member && d.from_member !== d.from_name && h("bdi.dim", `, admitted as ${d.from_member}`)),
    d.version && fact("Version", String(d.version)),
    d.as_deputy && fact("Your part", "The sender's deputy"),
    fact("Size", sizeOf(d)),
    fact("Handed off", when(d.handed_off) || "Not yet"),
    d.held_only_on && fact("Held only", h("bdi", holdersText(d.held_only_on))),
    !d.partial && d.named > 0 && fact("Signed", `${d.signed.toLocaleString()} of ${d.named.toLocaleString()}`));
}

// withRecipients puts the recipients' names for their ids.
const withRecipients = (text, d) => d.recipients.flatMap((r) => r.team ?? r).reduce((text, r) => text.replaceAll(r.id, () => called(r)), text);

export function deliveryView(signal, id, box) {
  const top = h("", loading("Reading the record…")), state = h(""), trouble = h(""), warned = h(".stack"), files = h(""), pair = h(".pair"), last = h(".stack"), versions = h("");
  const edit = changes(id, (d, warnings) => {
    fill(warned, warnings.map((text) => notice(h("p", { role: "alert" }, `${withRecipients(text, d)}.`))));
    show(d);
    refresh(); // which drops an answer that is under way, since that may be from before the edit
    if (warnings.length > 0) warned.scrollIntoView({ block: "center" });
  });
  const recipients = recipientsCard(edit), evidence = evidenceCard(id), past = historyCard(signal, id);
  let shown, verdict, list, stage, leaveStage;

  function drawTop() {
    const d = shown, mine = manages(d), busy = transfersOf(id).some((t) => !t.sending && isActive(t));
    document.title = `${heading(d)} · baton`;
    fill(top,
      h("header.top", h(".title", h("h1", h("bdi", heading(d))), box === "inbox" && d.my_standing ? inboxBadge(d) : deliveryBadge(d), isHeld(d) && dangerBadge(verdict)),
        h(".tools", (mine || d.request?.by === me.id) && isOpen(d) && button("", "Cancel delivery", edit.cancel),
          canReplace(d) && button("", "Send a new version", single(() => refresh().then(() => sendNext(shown))), { "data-key": "replace" }),
          canReceive(d) && button(d.my_standing === "complete" ? "" : ".primary", [icon("down"), busy ? "Receiving…" : d.my_standing === "complete" ? "Receive again" : "Receive all"],
            () => askReceive(d), { "data-key": "receive", disabled: busy }))),
      strangerNotice(d, true), versionNotice(d, box), d.note && h("p.note", { dir: "auto", tabindex: 0 }, d.note), facts(d));
    fill(state, standing(d, verdict, mine && edit));
  }

  // drawCards builds those that depend on whether the relays hold it.
  function drawCards(d) {
    leaveStage?.abort();
    const until = AbortSignal.any([signal, (leaveStage = new AbortController()).signal]);
    const onlabel = ({ name, title, note }) => show({ ...shown, name, title, note });
    const onverdict = (now) => verdict !== (verdict = now) && drawTop();
    list = (canReceive(d) || d.my_state === "complete" || manages(d)) && filesCard(until, id, canReceive(d) && ((chosen) => askReceive(shown, chosen)), onlabel);
    fill(files, !manages(d) && list.el);
    fill(pair, recipients.el, isHeld(d) && custodyCard(until, id, d.from === me.id, onverdict));
    fill(last, manages(d) && list.el, evidence.el, past); // a sender looks at its recipients first
  }

  function show(d) {
    for (const people of [d.recipients, ...d.recipients.map((r) => r.team ?? [])]) people.sort((a, b) => order(called(a), called(b)));
    if (JSON.stringify(d) === JSON.stringify(shown)) return;
    shown = d;
    drawTop();
    recipients.show(d);
    evidence.show(d);
    fill(versions, versionsCard(d, box));
    if (stage !== (stage = `${isHeld(d)} ${canReceive(d)}`)) drawCards(d);
  }

  const refresh = latest(() => get(`deliveries/${id}`, signal), (d) => { fill(trouble); show(d); }, (error) => {
    if (!shown) fill(top);
    fill(trouble, problem(error, "This page keeps trying."));
  });
  repeat(signal, 4000, refresh);
  const states = () => transfersOf(id).map((t) => t.state).join();
  let seen = states();
  events.addEventListener("transfers", () => {
    if (seen === (seen = states())) return;
    if (shown) drawTop();
    if (list && !transfersOf(id).some(isActive)) list.refresh();
    refresh();
  }, { signal });
  events.addEventListener("me", () => refresh(), { signal });
  const rows = transferList(signal, (t) => t.delivery === id && (t.state !== "done" || !t.sending));
  return [h("a.back", { href: `#/${box}` }, icon("back"), box === "inbox" ? "Inbox" : "Sent"), top, trouble, warned, rows, state, files, pair, versions, last];
}
