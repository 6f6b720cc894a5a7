// The form for a new delivery.
import { post } from "./api.js";
import { card, choice, field, form, h, icon } from "./dom.js";
import { expiries } from "./format.js";
import { peoplePicker } from "./people.js";
import { placePicker } from "./places.js";

export const limitField = () => field("Speed limit", h("input", { name: "limit", placeholder: "None, or such as 200Mbit", autocomplete: "off" }));

export function sendView() {
  const source = placePicker("File or folder to send", true), people = peoplePicker();
  const content = [
    card("What to send", null, h(".pad.stack", source.el,
      field("Title", h("input", { name: "title", maxlength: 1024, dir: "auto", autocomplete: "off" })),
      field("Note", h("textarea", { name: "note", rows: 2, dir: "auto" }), "Recipients see the title, the note and the file list before they download. The relays never do."),
      field("Links that lead out of the folder", choice("links", { "Stop, and list them": "", "Send what they lead to": "follow", "Send only the links": "keep" }, "")),
      h("label.check", h("input", { type: "checkbox", name: "again", "data-name": "again" }), "Make a new delivery, even if the relays still hold the same files for the same people"))),
    card("Recipients", null, h(".pad", people.el)),
    card("Terms", null, h(".pad.columns",
      field("Expires", choice("expires", expiries, "0")),
      field("Once all have signed", choice("keep", { "Delete from the relays": "0", "Keep for 1 day": "1d", "Keep for 7 days": "7d", "Keep for 30 days": "30d" }, "1d")),
      field("Copies on relays", h("input", { name: "copies", type: "number", min: 1, max: 16, value: 3, required: true })),
      limitField())),
  ];
  return [
    h("header.top", h("", h("h1", "New delivery"), h("p.dim", "Encrypted here and uploaded once. You can then go offline."))),
    form(".page", content, h("button.primary", icon("up"), "Send"), async ({ title, note, expires, keep, copies, limit, links, again }) => {
      await post("send", { place: source.chosen(), to: people.chosen(), title, note, expires, keep, copies: Number(copies), limit, links, again: Boolean(again) });
      location.hash = "#/transfers";
    }),
  ];
}
