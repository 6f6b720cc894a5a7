// The frame of the page, and its routes.
import { events, get, me, setMe, signIn } from "./api.js";
import { board, isActive, watchTransfers } from "./board.js";
import { linkView } from "./bylink.js";
import { contactsView } from "./contacts.js";
import { deliveryView } from "./delivery.js";
import { fill, h, icon } from "./dom.js";
import { listView } from "./list.js";
import { networkChoice } from "./networks.js";
import { askForProxy } from "./proxy.js";
import { requestsView } from "./requests.js";
import { editView, nextView, sendView } from "./send.js";
import { transfersView } from "./transfers.js";

const main = document.getElementById("main");
const side = document.getElementById("side");

// A view gets a signal that aborts when the user leaves it.
const views = {
  inbox: (signal, id) => (id ? deliveryView(signal, id, "inbox") : listView(signal, "inbox")),
  sent: (signal, id) => (id ? deliveryView(signal, id, "sent") : listView(signal, "sent")),
  send: sendView,
  edit: editView,
  next: nextView,
  link: (signal) => linkView(signal, false),
  up: (signal) => linkView(signal, true),
  requests: requestsView,
  transfers: transfersView,
  contacts: contactsView,
};

let leave = new AbortController();

function route() {
  const [, name, id] = !me.id ? [, "link"] : location.hash.match(/^#\/(inbox|sent|send|edit|next|link|up|requests|transfers|contacts)(?:\/([0-9a-f]{64}|(?<=edit\/)\d+))?$/) ?? [, "inbox"];
  leave.abort();
  leave = new AbortController();
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  for (const link of side.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#/${name}` ? "page" : null;
  fill(main, views[name](leave.signal, id)).focus({ preventScroll: true });
  document.title = `${main.querySelector("h1")?.textContent ?? "Delivery"} · baton`;
  scrollTo(0, 0);
}

const busy = h("span.count");
const offline = h("p.offline", { role: "alert", hidden: true }, "baton does not answer, so its transfers have stopped. Start baton ui again to resume them.");

// drawSide offers only what this home can do: a guest sends only by a link, and before its first link it has nothing.
function drawSide() {
  const link = (name, label, extra) => h("a", { href: `#/${name}`, "data-name": label }, icon(name), label, extra), sends = me.id && !me.guest;
  fill(side,
    h(".brand", h("img", { src: "icon.svg", alt: "" }), "baton"), networkChoice(),
    sends && h("a.button.primary", { href: "#/send" }, icon("plus"), "New delivery"),
    h("nav", { "aria-label": "Sections" }, me.id && [link("inbox", "Inbox"), link("link", "Receive by link"), link("up", "Send by link"), sends && [link("sent", "Sent"), link("requests", "Request files")], link("transfers", "Transfers", busy), link("contacts", "Contacts")]),
    h("footer", offline, me.networks?.length === 1 && [h("small", "Network"), h("bdi", me.network)]));
}

function drawBusy() {
  busy.textContent = board.transfers.filter(isActive).length || "";
  offline.hidden = !board.offline;
}

function drawSignedOut() {
  leave.abort();
  removeEventListener("hashchange", route);
  fill(side);
  fill(main, h(".gate", h("img", { src: "icon.svg", alt: "" }), h("h1", "Sign in from the terminal"),
    h("p", "Paste the last link that ", h("code", "baton ui"), " printed. Each link works once, in a browser or an ssh tunnel of the same user."),
    h("p.dim", "If a link was refused that you had not used, someone else may have used it, and has now been signed out.")));
}

addEventListener("askforproxy", askForProxy);

// A pasted link differs only in its fragment, so the browser loads nothing by itself.
addEventListener("hashchange", (event) => {
  if (!location.hash.startsWith("#key=")) return;
  event.stopImmediatePropagation();
  location.reload();
});

try {
  await signIn();
  const session = new AbortController();
  events.addEventListener("signedout", () => { session.abort(); drawSignedOut(); });
  const shape = () => [me.id, me.on, me.networks?.length].join();
  let drawn = shape();
  drawSide();
  events.addEventListener("me", () => drawn !== (drawn = shape()) && drawSide());
  events.addEventListener("transfers", drawBusy);
  addEventListener("hashchange", route);
  addEventListener("focus", () => get("me").then(setMe, () => {})); // the command line may have changed the contacts
  route();
  watchTransfers(session.signal);
} catch {
  drawSignedOut();
}
