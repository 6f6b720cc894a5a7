// The forms that start a download.
import { get, post } from "./api.js";
import { h } from "./dom.js";
import { size } from "./format.js";
import { ask, group, limitField, tickBox } from "./forms.js";
import { placePicker } from "./places.js";
import { strangerNotice } from "./stranger.js";

export const signs = "baton checks every byte, and then signs for the delivery in your name.";

// destination's post() sends its fields with more. It starts from an earlier transfer's, if given.
export function destination({ place = JSON.parse(localStorage.out ?? '{"text":"~/Downloads"}'), limit } = {}) {
  const out = placePicker("Folder to receive into", place);
  return {
    el: [group("Into this folder", out.el), limitField(limit)],
    async post(path, values, more, signal) {
      const started = await post(path, { place: out.chosen(), limit: values.limit, ...more }, signal);
      localStorage.out = JSON.stringify(out.chosen());
      return started;
    },
  };
}

export const updates = "Files that the sender has changed are replaced, and those that the sender has removed are moved to a folder beside it. Your own and edited files stay.";

const updateBox = (ticked) => tickBox("update", `Turn the earlier version in that folder into this one. ${updates}`, ticked);

// askReceive receives what is chosen, which it then clears, or else the whole package.
export function askReceive(d, chosen) {
  const to = destination({ place: d.earlier_in });
  ask({
    title: `Receive ${size((chosen ?? d).bytes)}`, verb: "Receive",
    content: [strangerNotice(d), h("p", chosen ? "The sender sees that you opened it. You sign only if you take the whole package." : signs), to.el,
      d.replaces && updateBox()],
    async submit(values, signal) {
      await to.post("receive", values, { delivery: d.delivery, runs: chosen?.runs(), update: Boolean(values.update) }, signal);
      chosen?.clear();
      scrollTo(0, 0);
    },
  });
}

// editReceive tries a download again, in another way.
export async function editReceive(t) {
  const to = destination({ ...(await get(`transfers/${t.number}/form`)), limit: t.limit });
  ask({
    title: "Change this download", verb: "Receive", content: [to.el, t.later && updateBox(t.update)],
    submit: (values, signal) => to.post("receive", values, { replaces: t.number, update: Boolean(values.update) }, signal),
  });
}
