// The dialogs in which a sender changes a delivery.
import { get, post } from "./api.js";
import { h, notice, toast } from "./dom.js";
import { called } from "./format.js";
import { ask, field, input } from "./forms.js";
import { askWider } from "./holders.js";
import { housePicker } from "./houses.js";
import { linkTerms, showLinks } from "./links.js";
import { isPending, mayHaveFiles } from "./states.js";
import { afterLast, deletion, shortening, termFields, termsOf } from "./terms.js";

// A team with no members stands for all of them.
const house = (r, members = []) => (r.link ? { links: [r.name] } : r.team ? { teams: [{ name: r.name, members }] } : { people: [r.id] });

function revoking(d, r) {
  const others = d.recipients.filter((other) => other !== r && other.standing !== "revoked"), isLast = isPending(r) && others.length > 0 && !others.some(isPending);
  return [
    h("p", h("strong", h("bdi", called(r))), mayHaveFiles(r) ? " has collected the key and may have the files. Revoking can't take that back." : " has not collected the key so far, and will then be refused it.",
      r.team && !r.by_earlier_link && " All of the team's people are revoked.", r.link && " The link stops working, and you can issue a new one.",
      r.owner && d.replaced_by && " Whoever used it is taken off the later versions too."),
    isLast && afterLast(d) && notice(h("p", afterLast(d), " To name someone else, add them or keep the data longer first.")),
  ];
}

// changes passes show the new record, and what baton warned of.
export function changes(id, show) {
  const change = async (name, body) => {
    const { warnings, ...d } = await post(`deliveries/${id}/${name}`, body);
    show(d, warnings ?? []);
    return warnings;
  };
  const add = async (to) => {
    await change("add", { to });
    if (to.links?.length) showLinks(id, to.links);
  };
  return {
    add(d) {
      const houses = housePicker({}, new Set(d.recipients.filter((r) => r.standing !== "revoked" && !r.team).map((r) => r.id)));
      ask({ title: "Add recipients", spec: ".wide", verb: "Add", content: houses.el, submit: () => add(houses.chosen()) });
    },
    revoke: (d, r) => ask({
      title: `Revoke this ${r.link ? "link" : r.team && !r.by_earlier_link ? "team" : "recipient"}?`, verb: "Revoke", tone: ".danger",
      content: revoking(d, r), submit: () => change("revoke", { to: house(r) }),
    }),
    restore(r) {
      const terms = r.link && linkTerms();
      ask({
        title: r.link ? "Issue a new link?" : "Add again?", verb: r.link ? "Issue" : "Add",
        submit: () => add({ ...house(r, r.team?.map((member) => member.id)), ...(terms && terms.chosen()) }),
        content: [h("p", h("strong", h("bdi", called(r))), r.link ? " gets a new link. The old one never works again." : " can then receive the delivery."), terms && terms.el],
      });
    },
    terms: (d) => ask({
      title: "Change when it is deleted", verb: "Change",
      async submit(values) {
        const terms = { ...termsOf(values), date: values.date ? new Date(`${values.date}T23:59:59`) : undefined };
        const loss = shortening(await get(`deliveries/${id}`), terms); // the last may have just signed
        if (!loss) return change("terms", terms);
        ask({ title: "Delete the data sooner?", verb: "Delete it sooner", tone: ".danger", content: h("p", loss), submit: () => change("terms", terms) });
      },
      content: [h("p", deletion(d)), termFields(null, null), field("Or at the end of this day", input("date", "", { type: "date" })), h("small", "A new deadline counts from now. Nothing is uploaded again.")],
    }),
    widen: (d) => askWider(d.held_only_on, (more) => change("widen", more)),
    cancel: () => ask({
      title: "Cancel this delivery?", verb: "Cancel the delivery", tone: ".danger", submit: () => change("cancel").then((warnings) => toast(warnings ? "Cancelled." : "Cancelled. The relays delete the data.")),
      content: h("p", "The relays delete it, but for what a later version needs, and nobody else can receive it. This can't be undone. The record stays."),
    }),
  };
}
