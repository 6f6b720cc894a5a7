// @ts-check
// The browser's ways to save, for cmd/batonweb/places.go. They only move bytes: package save has the rules.
// An address is a place in the Go program's memory.
import { view } from "./runtime.js";

/** @import { DownloadNews, News } from "./types.js" */

/** @param {unknown} error @param {...string} names */
const isAny = (error, ...names) => error instanceof Error && names.includes(error.name);

const lacking = () => new DOMException("the file lacks those bytes", "NotFoundError");

/** @param {Blob} file @param {number} address @param {number} length @param {number} offset */
async function readInto(file, address, length, offset) {
  const bytes = await file.slice(offset, offset + length).arrayBuffer();
  if (bytes.byteLength < length) throw lacking();
  view(address, length).set(new Uint8Array(bytes));
}

export class ShownFile {
  /** @param {File} file */
  constructor(file) {
    this.file = file;
    this.name = file.name;
    this.size = file.size;
  }
  /** @param {number} address @param {number} length @param {number} offset */
  read(address, length, offset) {
    return readInto(this.file, address, length, offset);
  }
}

export class Folder {
  /** @param {FileSystemDirectoryHandle} root */
  constructor(root) {
    this.root = root;
    /** @type {Map<string, FileSystemDirectoryHandle>} */
    this.folders = new Map([["", root]]); // a handle stands for a path, so it does not go stale
  }

  /** @param {string} path @returns {Promise<[FileSystemDirectoryHandle, string]>} its folder and its name */
  async split(path) {
    const slash = path.lastIndexOf("/"), above = path.slice(0, Math.max(slash, 0));
    let folder = this.folders.get(above);
    if (!folder) {
      const [parent, name] = await this.split(above);
      folder = await parent.getDirectoryHandle(name).catch((error) => { throw isAny(error, "TypeMismatchError") ? lacking() : error; });
      this.folders.set(above, folder);
    }
    return [folder, path.slice(slash + 1)];
  }

  /** @param {string} path */
  async handle(path, create = false) {
    const [folder, name] = await this.split(path);
    return folder.getFileHandle(name, { create });
  }

  /** @param {string} path @returns {Promise<string>} the names in it, with slashes between them */
  async list(path) {
    const [folder] = await this.split(`${path}/`), names = [];
    for await (const name of folder.keys()) names.push(name);
    return names.join("/");
  }

  /** @param {string} name */
  allows(name) {
    return this.root.getFileHandle(name).then(() => true, (error) => !isAny(error, "TypeError"));
  }

  /** @param {string} path @returns {Promise<number | null>} null for a folder */
  size(path) {
    return this.handle(path).then(async (handle) => (await handle.getFile()).size, (error) => (isAny(error, "TypeMismatchError") ? null : Promise.reject(error)));
  }

  /** @param {string} path @param {boolean} isFolder */
  async make(path, isFolder) {
    const [folder, name] = await this.split(path);
    await (isFolder ? folder.getDirectoryHandle(name, { create: true }) : folder.getFileHandle(name, { create: true }));
  }

  /** @param {string} path */
  async draft(path) {
    return new Draft(await (await this.handle(path, true)).createWritable());
  }

  /** @param {number} address @param {number} length @param {number} offset @param {string} path */
  async read(address, length, offset, path) {
    await readInto(await (await this.handle(path)).getFile(), address, length, offset);
  }

  /** @param {string} path */
  async remove(path) {
    const [folder, name] = await this.split(path);
    await folder.removeEntry(name);
  }
}

class Draft {
  /** @param {FileSystemWritableFileStream} stream */
  constructor(stream) {
    this.stream = stream;
  }
  /** @param {number} address @param {number} length @param {number} position */
  write(address, length, position) {
    return this.stream.write({ type: "write", position, data: view(address, length).slice() });
  }
  close() {
    return this.stream.close();
  }
  abort() {
    return this.stream.abort();
  }
}

export class Downloads {
  /** @type {(file: File) => void} */
  show = () => {};

  /** @param {(news: News, transfer?: Transferable[]) => void} tell */
  constructor(tell) {
    this.tell = tell;
  }

  /** @param {string} name @param {number} size */
  begin(name, size) {
    const { port1, port2 } = new MessageChannel();
    this.tell({ is: "download", name, size, port: port2 }, [port2]);
    return new Stream(port1);
  }

  /** @param {string} message @param {string} hint */
  async askFor(message, hint) {
    this.tell({ is: "askFor", complaint: { message, hint } });
    return new ShownFile(await new Promise((resolve) => (this.show = resolve)));
  }
}

// A Stream gives bytes to the service worker, which asks for each write.
class Stream {
  asked = 0;
  ended = false;
  cancelled = false;
  wake = () => {};

  /** @param {MessagePort} port */
  constructor(port) {
    this.port = port;
    port.onmessage = (/** @type {MessageEvent<DownloadNews>} */ { data }) => {
      if (data === "more") this.asked++;
      else this[data] = true;
      this.wake();
    };
  }

  /** @param {() => boolean} ready */
  async until(ready) {
    while (!this.cancelled && !ready()) await new Promise((resolve) => (this.wake = () => resolve(null)));
    if (this.cancelled) throw new Error("the browser has cancelled it, or its disk is full");
  }

  /** @param {number} address @param {number} length */
  async write(address, length) {
    const bytes = view(address, length).slice();
    await this.until(() => this.asked > 0);
    this.asked--;
    this.port.postMessage(bytes, [bytes.buffer]);
  }

  close() {
    this.port.postMessage("end");
    return this.until(() => this.ended);
  }

  abort() {
    this.cancelled = true;
    this.port.postMessage("abort");
    this.wake();
  }
}
