// The forms that start a download.
import { get, me, post, setMe } from "./api.js";
import { card, h, icon } from "./dom.js";
import { size } from "./format.js";
import { ask, field, form, group, input, limitField } from "./forms.js";
import { placePicker } from "./places.js";
import { strangerNotice } from "./stranger.js";

const signs = "baton checks every byte, and then signs for the delivery in your name.";

// destination's post() sends its fields with more. It starts from an earlier transfer's, if given.
function destination({ place = JSON.parse(localStorage.out ?? '{"text":"~/Downloads"}'), limit } = {}) {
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

// askReceive receives what is chosen, which it then clears, or else the whole package.
export function askReceive(d, chosen) {
  const to = destination();
  ask({
    title: `Receive ${size((chosen ?? d).bytes)}`, verb: "Receive",
    content: [strangerNotice(d), h("p", chosen ? "The sender sees that you opened it. You sign only if you take the whole package." : signs), to.el],
    async submit(values, signal) {
      await to.post("receive", values, { delivery: d.delivery, runs: chosen?.runs() }, signal);
      chosen?.clear();
      scrollTo(0, 0);
    },
  });
}

// editReceive tries a download again, in another way.
export async function editReceive(t) {
  const to = destination({ ...(await get(`transfers/${t.number}/form`)), limit: t.limit });
  ask({ title: "Change this download", verb: "Receive", content: to.el, submit: (values, signal) => to.post("receive", values, { replaces: t.number }, signal) });
}

// linkView is all that a house needs. The link goes to baton in a request's body, and is kept nowhere.
export function linkView(signal) {
  const to = destination();
  const fields = h(".pad.stack", field("The link", input("link", "", { required: true, dir: null, placeholder: "Paste it here" }),
    "It works for the first computer that uses it, and for no other."), to.el, h("p.dim", signs));
  return [
    h("header.top", h("", h("h1", "Receive by link"), h("p.dim", me.id ? "For a link that a sender has passed to you." : "You need no account: only the link that the sender has passed to you."))),
    form(".narrow", card("Download and sign", null, fields), h("button.primary", icon("down"), "Receive"), async (values) => {
      const { delivery } = await to.post("link", values, { link: values.link }, signal);
      setMe(await get("me"));
      location.hash = `#/inbox/${delivery}`;
    }),
  ];
}
