// Picks who gets a delivery: contacts, teams and links.
import { get, me, setMe } from "./api.js";
import { button, fill, h, icon } from "./dom.js";
import { lines, shortID, some } from "./format.js";
import { ask, field, group, input, textarea } from "./forms.js";
import { nameKeeper, peoplePicker } from "./people.js";
import { linkTermFields } from "./terms.js";

const nameOf = (who) => Object.keys(me.contacts).find((name) => me.contacts[name] === who) ?? (who.length > 40 ? shortID(who) : who);

function teamPicker(initial) {
  const teams = new Map(initial.map(({ name, members }) => [name, members])), list = h(".chosen");
  const draw = () => fill(list, [...teams].map(([name, members]) => h(".bar",
    h("span", h("strong", h("bdi", name)), " ", h("bdi.dim", some(members.map(nameOf), members.length, 8))),
    button(".small.plain.dim", icon("close"), () => { teams.delete(name); draw(); }, { "aria-label": `Remove ${name}` }))));
  function add() {
    const members = peoplePicker();
    ask({
      title: "Add a team", verb: "Add the team",
      content: [field("Name of the house", input("team", "", { required: true })), group("Its people", members.el, "Each can download it, and the first to finish signs for the house.")],
      submit({ team }) {
        const name = team.trim().normalize();
        if (!name) throw new Error("Give the team a name.");
        if (teams.has(name)) throw new Error("There is a team of that name already.");
        if (members.chosen().length === 0) throw new Error("Choose at least one person.");
        teams.set(name, members.chosen());
        draw();
      },
    });
  }
  const names = nameKeeper();
  draw();
  return {
    refresh() {
      names.follow([]); // it learns of new contacts, also while there is no team
      for (const [name, members] of teams) teams.set(name, names.follow(members));
      draw();
    },
    el: group("Teams", [list, h("", button(".small", [icon("plus"), "Add a team"], add))], "Any one of a team's people signs for it."),
    chosen: () => [...teams].map(([name, members]) => ({ name, members })),
  };
}

// housePicker's shown() returns { people, teams, links }. chosen() resolves to the same, but fails if a name that was shown has since been given another id.
export function housePicker(initial = {}, leaveOut, linkTerms) {
  const people = peoplePicker({ ticked: initial.people ?? [], leaveOut }), teams = teamPicker(initial.teams ?? []);
  const links = textarea("links", initial.links?.join("\n"), { rows: 3, placeholder: "One name a line, such as North Post" });
  const shown = () => ({ people: people.chosen(), teams: teams.chosen(), links: lines(links.value) });
  const terms = h(".stack", linkTermFields(linkTerms)), showTerms = () => (terms.hidden = !links.value.trim());
  links.addEventListener("input", showTerms);
  showTerms();
  let contacts = me.contacts;
  function refresh() {
    contacts = me.contacts;
    people.refresh();
    teams.refresh();
  }
  return {
    el: h(".columns.broad", group("Contacts", people.el), h(".stack",
      field("By link", links, "For houses that have not joined. After the upload you get a link for each, to pass on."), terms, teams.el)),
    refresh,
    shown,
    async chosen(signal) {
      const who = shown();
      if (Object.values(who).flat().length === 0) throw new Error("Choose at least one recipient.");
      const before = contacts, ids = new Set([...who.people, ...who.teams.flatMap((team) => team.members)]);
      setMe(await get("me", signal)); // a command may have changed the contacts
      const rekeyed = Object.keys(before).filter((name) => ids.has(before[name]) && Object.hasOwn(me.contacts, name) && me.contacts[name] !== before[name]);
      if (rekeyed.length === 0) return who;
      refresh();
      throw new Error(`Your contact ${rekeyed.join(", ")} has just been given another id. Check the recipients, and try again.`);
    },
  };
}
