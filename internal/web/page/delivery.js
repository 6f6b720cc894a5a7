// One delivery: its record, its custody, its files, and the changes to it.
import { events, get, me, repeat } from "./api.js";
import { isActive, transfersOf } from "./board.js";
import { changes } from "./changes.js";
import { custodyCard } from "./custody.js";
import { button, fill, h, icon, latest, loading, notice, problem } from "./dom.js";
import { evidenceCard } from "./evidence.js";
import { filesCard } from "./files.js";
import { called, heading, order, senderOf, size, when } from "./format.js";
import { holdersText } from "./holders.js";
import { askReceive } from "./receive.js";
import { recipientsCard } from "./recipients.js";
import { sendVersion } from "./send.js";
import { standing } from "./standing.js";
import { canReceive, deliveryBadge, inboxBadge, isHeld, isOpen } from "./states.js";
import { isStranger, strangerBadge, strangerNotice } from "./stranger.js";
import { transferList } from "./transfers.js";
import { dangerBadge } from "./verdicts.js";
import { isReplaced, replacedBadge, replacedNotice, versionFact } from "./versions.js";

function facts(d, box) {
  const fact = (name, ...value) => h("", h("dt", name), h("dd", value));
  return h("dl.facts",
    d.from !== me.id && fact("From", h("bdi", senderOf(d)), isStranger(d) && [" ", strangerBadge(d)], d.from_name && d.from_member && d.from_member !== d.from_name && h("bdi.dim", `, admitted as ${d.from_member}`)),
    fact("Size", size(d.bytes)),
    d.versions && fact("Version", versionFact(d, box)),
    fact("Handed off", when(d.handed_off) || "Not yet"),
    d.held_only_on && fact("Held only", h("bdi", holdersText(d.held_only_on))),
    !d.partial && d.named > 0 && fact("Signed", `${d.signed.toLocaleString()} of ${d.named.toLocaleString()}`));
}

// A sender's file list is in the home that has the delivery's name.
const sentFromHere = (d) => Boolean(d.from === me.id && d.name && d.handed_off);

// withNames puts the recipients' names for their ids.
const withNames = (text, d) => d.recipients.flatMap((r) => r.team ?? r).reduce((text, r) => text.replaceAll(r.id, () => called(r)), text);

export function deliveryView(signal, id, box) {
  const top = h("", loading("Reading the record…")), state = h(""), trouble = h(""), warned = h(".stack"), files = h(""), pair = h(".pair"), last = h("");
  const edit = changes(id, (d, warnings) => {
    fill(warned, warnings.map((text) => notice(h("p", { role: "alert" }, `${withNames(text, d)}.`))));
    show(d);
  });
  const recipients = recipientsCard(edit), evidence = evidenceCard(id);
  let shown, verdict, list, stage, leaveStage;

  function drawTop() {
    const d = shown, mine = d.from === me.id, busy = transfersOf(id).some((t) => !t.sending && isActive(t));
    document.title = `${heading(d)} · baton`;
    fill(top,
      h("header.top", h(".title", h("h1", h("bdi", heading(d))), box === "inbox" && d.my_standing ? inboxBadge(d) : deliveryBadge(d), replacedBadge(d), isHeld(d) && dangerBadge(verdict)),
        h(".tools", mine && d.handed_off && !isReplaced(d) && button("", "New version", () => sendVersion(d)), mine && isOpen(d) && button("", "Cancel delivery", edit.cancel),
          canReceive(d) && button(d.my_standing === "complete" ? "" : ".primary", [icon("down"), busy ? "Receiving…" : d.my_standing === "complete" ? "Receive again" : "Receive all"],
            () => askReceive(d), { "data-key": "receive", disabled: busy }))),
      replacedNotice(d, box), strangerNotice(d, true), d.note && h("p.note", { dir: "auto", tabindex: 0 }, d.note), facts(d, box));
    fill(state, standing(d, verdict, mine && edit));
  }

  // drawCards builds those that depend on whether the relays hold it.
  function drawCards(d) {
    leaveStage?.abort();
    const until = AbortSignal.any([signal, (leaveStage = new AbortController()).signal]);
    const onlabel = ({ name, title, note }) => show({ ...shown, name, title, note });
    const onverdict = (now) => verdict !== (verdict = now) && drawTop();
    list = (canReceive(d) || d.my_state === "complete" || sentFromHere(d)) && filesCard(until, id, canReceive(d) && ((chosen) => askReceive(shown, chosen)), onlabel);
    fill(files, list.el);
    fill(pair, recipients.el, isHeld(d) && custodyCard(until, id, d.from === me.id, onverdict));
    fill(last, evidence.el);
  }

  function show(d) {
    d.recipients.sort((a, b) => order(called(a), called(b)));
    if (JSON.stringify(d) === JSON.stringify(shown)) return;
    shown = d;
    drawTop();
    recipients.show(d);
    evidence.show(d);
    if (stage !== (stage = `${isHeld(d)} ${canReceive(d)} ${sentFromHere(d)}`)) drawCards(d);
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
  return [h("a.back", { href: `#/${box}` }, icon("back"), box === "inbox" ? "Inbox" : "Sent"), top, trouble, warned, rows, state, box === "sent" ? [pair, files] : [files, pair], last];
}
