// The dialog that takes a recipient, or some of a team's people, off a delivery.
import { fill, h, notice } from "./dom.js";
import { called, some } from "./format.js";
import { ask, group } from "./forms.js";
import { isPending, mayHaveFiles } from "./states.js";
import { afterLast } from "./terms.js";

const isGood = (r) => r.standing !== "revoked";

const hasSigned = (r) => r.standing === "complete";

// effects says what revoking some people of the line r does. Those who are left stay on it.
function effects(d, r, people, left) {
  const others = d.recipients.filter((other) => other !== r && isGood(other)), takers = people.filter(mayHaveFiles);
  const names = (who) => h("strong", h("bdi", some(who.map(called), undefined, 6))), has = (who) => (who.length > 1 ? " have" : " has");
  const isServed = left.length > 0 ? left.some(hasSigned) : others.length > 0;
  const siblings = (d.versions ?? []).filter((v) => v.delivery !== d.delivery && ["in_custody", "delivered"].includes(v.standing));
  return [
    h("p", takers.length > 0 ? [names(takers), has(takers), " collected the key and may have the files. Revoking can't take that back."]
      : [names(people), has(people), " not collected the key so far, and will then be refused it."],
    people.some(hasSigned) && !left.some(hasSigned) && ` The receipt then no longer counts${left.length > 0 ? ", and the delivery waits for the rest of the team" : ""}.`,
    r.link && " The link stops working, and you can issue a new one."),
    siblings.length > 0 && notice(h("p", "This changes no other version that is handed off. If one of these is for them too, they can receive it, and its link works, until you revoke them there too: ",
      siblings.map((v, i) => [i > 0 && ", ", `Version ${v.version}`]), ".")),
    isServed && !others.some(isPending) && afterLast(d) && notice(h("p", afterLast(d), " To name someone else, add them or keep the data longer first.")),
  ];
}

// askRevoke passes revoke the ids of the chosen members of a team, or none if the line itself is meant.
export function askRevoke(d, r, revoke) {
  const people = r.team?.filter(isGood).map((member) => (r.owner ? { ...member, name: r.name } : member)) ?? [r], said = h(".stack");
  const boxes = people.map((person) => h("input", { type: "checkbox", "data-name": called(person), checked: people.length === 1 || !hasSigned(r), onchange: explain }));
  const ticked = (on) => people.filter((_, i) => boxes[i].checked === on);
  const itself = h("input", { type: "checkbox", "data-name": "The team itself", onchange: explain });
  function explain() {
    for (const box of boxes) Object.assign(box, { checked: box.checked || itself.checked, disabled: itself.checked });
    fill(said, ticked(true).length > 0 && effects(d, r, ticked(true), ticked(false)));
  }
  const member = (person, i) => h("label", boxes[i], h("bdi", called(person)), h("code", hasSigned(person) ? "signed" : person.key_collected && "has the key"));
  explain();
  ask({
    title: r.team ? `Revoke people of ${r.name}?` : `Revoke this ${r.link ? "link" : "recipient"}?`, verb: "Revoke", tone: ".danger",
    content: [r.team && group("Whom to revoke", h(".people", people.map(member), h("label", itself, "The team itself, whoever is in it in later versions"))), said],
    submit(_, signal) {
      if (ticked(true).length === 0) throw new Error("Tick whom to revoke.");
      return revoke(r.team && !itself.checked ? ticked(true).map((person) => person.id) : [], signal);
    },
  });
}
