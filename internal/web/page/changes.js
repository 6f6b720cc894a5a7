// The dialogs in which a sender changes a delivery.
import { events, get, post, setMe } from "./api.js";
import { h, toast } from "./dom.js";
import { called } from "./format.js";
import { ask, tickBox } from "./forms.js";
import { holdersText, regionPicker, volunteerPicker } from "./holders.js";
import { housePicker } from "./houses.js";
import { showLinks } from "./links.js";
import { askRevoke } from "./revoke.js";
import { deletion, linkTermFields, linkTermsOf, shortening, termFields, termsOf } from "./terms.js";

// A team with no members stands for all of them.
const house = (r, members = []) => (r.link ? { links: [r.name] } : r.team ? { teams: [{ name: r.name, members }] } : { people: [r.id] });

// changes passes show the new record, and what baton warned of.
export function changes(id, show) {
  const change = async (name, body, signal) => {
    const { warnings, ...d } = await post(`deliveries/${id}/${name}`, body, signal);
    show(d, warnings ?? []);
  };
  const add = async (to, values, signal) => {
    await change("add", { to, ...linkTermsOf(values) }, signal);
    if (to.links?.length) showLinks(id, to.links);
  };
  const restore = (r, terms) => ask({
    title: r.link ? "Issue a new link?" : "Add again?", verb: r.link ? "Issue" : "Add", submit: (values, signal) => add(house(r, r.team?.map((member) => member.id)), values, signal),
    content: [h("p", h("strong", h("bdi", called(r))), r.link ? " gets a new link, with the terms below. The old one never works again." : " can then receive the delivery."), r.link && linkTermFields(terms)],
  });
  return {
    add(d) {
      const houses = housePicker({}, new Set(d.recipients.filter((r) => r.standing !== "revoked" && !r.team).map((r) => r.id)));
      const dialog = ask({
        title: "Add recipients", spec: ".wide", verb: "Add", content: houses.el,
        async submit(values, signal) {
          const to = await houses.chosen(signal), taken = to.teams.map((team) => team.name).filter((name) => d.recipients.some((r) => r.team && r.name === name));
          if (taken.length === 0) return add(to, values, signal);
          ask({
            title: "Join a team of this delivery?", verb: "Add them to it", submit: (_, signal) => add(to, values, signal),
            content: h("p", "It already has a team called ", h("strong", h("bdi", taken.join(", "))), ". These people would join it: they see its members, and any one signs for all. Another house needs another name."),
          });
        },
      });
      events.addEventListener("me", houses.refresh);
      dialog.addEventListener("close", () => events.removeEventListener("me", houses.refresh));
      get("me").then(setMe, () => {}); // a command may have changed the contacts
    },
    revoke: (d, r) => askRevoke(d, r, (members, signal) => change("revoke", { to: members.length > 0 ? { people: members } : house(r) }, signal)),
    restore: (r) => (r.link ? get(`deliveries/${id}/link-terms?name=${encodeURIComponent(r.name)}`).then((terms) => restore(r, terms), (error) => toast(error.message)) : restore(r)),
    restoreMembers: (r, members) => ask({
      title: `Add people to ${r.name} again?`, verb: "Add", content: [h("p", "They can then receive the delivery, and sign for the team."), members.map((member) => tickBox(member.id, h("bdi", called(member)), members.length === 1))],
      submit(ticked, signal) {
        const ids = members.map((member) => member.id).filter((id) => ticked[id]);
        if (ids.length === 0) throw new Error("Tick whom to add again.");
        return add(house(r, ids), ticked, signal);
      },
    }),
    terms: (d) => ask({
      title: "Change when it is deleted", verb: "Change",
      async submit(values, signal) {
        const terms = termsOf(values), loss = shortening(await get(`deliveries/${id}`, signal), terms.keep); // the last may have just signed
        if (!loss) return change("terms", terms, signal);
        ask({ title: "Delete the data sooner?", verb: "Delete it", tone: ".danger", content: h("p", loss, " That can't be undone."), submit: (_, signal) => change("terms", terms, signal) });
      },
      content: [h("p", deletion(d)), termFields(null, null), h("small", "A new deadline counts from now. Nothing is uploaded again.")],
    }),
    widen({ held_only_on: now, versions = [] }) {
      const others = versions.filter((v) => v.delivery !== id && !["cancelled", "expired"].includes(v.standing));
      const regions = now.regions && regionPicker("Also these regions", "", { leaveOut: now.regions }), volunteers = now.volunteers && volunteerPicker("Also these volunteers");
      ask({
        title: "Allow more relays", verb: "Allow",
        content: [h("p", "It is held only on relays ", h("bdi", holdersText(now)), ". What you allow here can't be taken back, and shows in the proof."), regions?.el, volunteers?.el,
          others.map((v) => tickBox(v.delivery, `Allow them for version ${v.version} too`))],
        submit(ticked, signal) {
          const holders = { regions: regions?.chosen(), volunteers: volunteers?.chosen() };
          if (!holdersText(holders)) throw new Error("Choose what to allow.");
          return change("widen", { holders, with: others.map((v) => v.delivery).filter((other) => ticked[other]) }, signal);
        },
      });
    },
    cancel: () => ask({
      title: "Cancel this delivery?", verb: "Cancel the delivery", tone: ".danger", submit: (_, signal) => change("cancel", {}, signal).then(() => toast("Cancelled.")),
      content: h("p", "Nobody else can receive it, and the relays delete it unless a later version needs its data. This can't be undone. The record stays."),
    }),
  };
}
