// Picks the files and folders of a delivery.
import { button, h, icon } from "./dom.js";
import { field, input } from "./forms.js";
import { placePicker } from "./places.js";

// sourcePicker's chosen() returns { places, name }. Its element tells of each "change".
export function sourcePicker(places = [undefined], name = "") {
  const pickers = new Set(), list = h(".stack.close"), nameBox = input("name", name, { placeholder: "Such as Harbour Lights DCP" });
  const nameField = field("Folder name", nameBox, "They arrive together in one folder of this name.");
  function arrange() {
    nameField.hidden = pickers.size < 2 && !name;
    for (const picker of pickers) picker.drop.hidden = pickers.size < 2;
  }
  function add(place) {
    const picker = placePicker(pickers.size > 0 ? `File or folder ${pickers.size + 1}` : "File or folder to send", place, (more) => more.forEach(add));
    picker.drop = button(".plain.dim", icon("close"), () => {
      pickers.delete(picker);
      picker.el.remove();
      arrange();
      list.dispatchEvent(new Event("change", { bubbles: true }));
    }, { "aria-label": "Leave this out" });
    list.appendChild(picker.el).append(picker.drop);
    pickers.add(picker);
    arrange();
    return picker.el;
  }
  places.forEach(add);
  return {
    el: h(".stack", list, h("", button(".small", [icon("plus"), "Add a file or folder"], () => add().querySelector("input").focus())), nameField),
    chosen: () => ({ places: [...pickers].map((picker) => picker.chosen()).filter((place) => place.text), name: nameField.hidden ? "" : nameBox.value.trim() }),
  };
}
