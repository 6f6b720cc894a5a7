// All that a house needs: look at what a link is for, and then receive or send by it. A download
// link goes to baton in requests' bodies, and is kept nowhere.
import { get, goTo, me, post, setMe } from "./api.js";
import { button, card, fill, h, icon } from "./dom.js";
import { filesCard } from "./files.js";
import { count, heading, senderOf, size, when } from "./format.js";
import { field, form, input, textarea, tickBox } from "./forms.js";
import { linksNetwork } from "./networks.js";
import { destination, signs } from "./receive.js";
import { uploadView } from "./requests.js";
import { isStranger, strangerBadge, strangerNotice } from "./stranger.js";
import { versionNotice } from "./versions.js";

function receiveForm(signal, pasted, back) {
  const to = destination(), anyway = h("", { hidden: true }, tickBox("anyway", "Go on with this folder"));
  const fields = h(".pad.stack", to.el, anyway, h("p.dim", signs, " The link then works on this computer only."));
  return form(".narrow", card("Download and sign", null, fields), [button("", "Another link", back), h("button.primary", icon("down"), "Receive")], async (values) => {
    const { delivery } = await to.post("link", values, { ...pasted, anyway: Boolean(values.anyway) }, signal).catch((error) => {
      if (error.remedy === "anyway") anyway.hidden = false;
      throw error;
    });
    location.hash = `#/inbox/${delivery}`;
  });
}

function sightOf(signal, d) {
  const fact = (name, ...value) => h("", h("dt", name), h("dd", value));
  return [
    h("header.top", h("", h("h1", h("bdi", heading(d))), h("p.dim", d.unused ? "You are only looking: the link is not used, and nothing is signed." : "This computer has used the link already."))),
    linksNetwork(), strangerNotice(d), versionNotice(d), d.note && h("p.note", { dir: "auto", tabindex: 0 }, d.note),
    h("dl.facts", fact("From", h("bdi", senderOf(d)), isStranger(d) && [" ", strangerBadge(d)]), fact("Size", `${size(d.bytes)} in ${count(d.files, "file")}`), d.link_lapses && fact("The link lapses", when(d.link_lapses))),
    filesCard(signal, d.delivery, null, () => {}).el,
  ];
}

// linkView takes a link of either kind. sending only chooses its words.
export function linkView(signal, sending) {
  const view = h(".stack");
  function start() {
    const link = textarea("link", "", { required: true, rows: 5, dir: null, placeholder: "Paste the link, or the whole message" });
    const top = h("header.top", h("", h("h1", sending ? "Send by link" : me.id ? "Receive by link" : "Receive or send by link"), h("p.dim", me.id ? "For a link that someone has passed to you." : "You need no account: only the link that was passed to you.")));
    const passphrase = input("passphrase", "", { dir: null, autocapitalize: "off" }), locked = h("", { hidden: true }, field("The link's passphrase", passphrase));
    const fields = h(".pad.stack", field("The link", link, "You see what it is for before you download, sign or send."), locked);
    fill(view, top, form(".narrow", card("Look first", null, fields), h("button.primary", "Look"), async (pasted) => {
      const look = () => post("link/look", pasted, signal).catch((error) => {
        if (error.remedy === "passphrase") { locked.hidden = false; passphrase.focus(); }
        throw error;
      });
      let d = await look();
      if (d.elsewhere) d = await goTo(d.elsewhere.key).then(look);
      setMe(await get("me"));
      history.replaceState(null, "", sending ? "#/up" : "#/link");
      if (d.upload) return fill(view, linksNetwork(), uploadView(signal, d.upload, pasted.link, start));
      const seeing = new AbortController();
      fill(view, sightOf(AbortSignal.any([signal, seeing.signal]), d), receiveForm(signal, pasted, () => { seeing.abort(); start(); }));
    }));
  }
  start();
  return view;
}
