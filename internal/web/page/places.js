// A field for a file or folder of the machine that baton runs on.
import { browse } from "./browse.js";
import { button, h } from "./dom.js";
import { input } from "./forms.js";

// placePicker's chosen() returns the path that was typed or picked. With onmore
// it takes files too, and passes on the further places that were picked.
export function placePicker(label, initial = { text: "" }, onmore) {
  let picked = initial;
  const box = input("place", initial.text, { required: !onmore, "aria-label": label, dir: null, placeholder: `${onmore ? "A file or a folder" : "A folder"} on this computer, or s3://BUCKET/PREFIX` });
  const chosen = () => (box.value === picked.text ? picked : { text: box.value });
  const onpick = ([first, ...more]) => {
    box.value = (picked = first).text;
    box.scrollLeft = box.scrollWidth; // a path's end says most
    onmore?.(more);
    box.dispatchEvent(new Event("change", { bubbles: true }));
  };
  return { el: h(".bar", box, button("", "Browse…", () => browse(chosen(), Boolean(onmore), onpick))), chosen };
}
