// @ts-check
// The home's folder, for Go's package os: a few small files in memory. A sync stores all changes in IndexedDB.

/** @typedef {{ bytes?: Uint8Array, size: number }} Inode A folder has no bytes. A file's may be longer than its size. */

const flags = { O_WRONLY: 1, O_RDWR: 2, O_CREAT: 64, O_EXCL: 128, O_TRUNC: 512, O_APPEND: 1024, O_DIRECTORY: 65536 };
const table = "files";

/** @type {Map<string, Inode>} */
const files = new Map([["/", { size: 0 }]]);
/** @type {Map<number, { inode: Inode, at: number, appends: boolean }>} */
const open = new Map();
/** What the database has. A write takes its file out. @type {Map<string, Inode | null>} */
const stored = new Map(files);
/** @type {IDBDatabase | undefined} */
let database;
let lastDescriptor = 2;

/** @param {string} code @returns {never} */
function fail(code) {
  throw Object.assign(new Error(code), { code });
}

/** @param {string} path */
const find = (path) => files.get(path) ?? fail("ENOENT");

/** @param {number} descriptor */
const opened = (descriptor) => open.get(descriptor) ?? fail("EBADF");

/** @param {string} path */
const below = (path) => [...files.keys()].filter((other) => other !== path && other.startsWith(path === "/" ? path : `${path}/`));

/** @param {string} path @param {Inode} inode */
function create(path, inode) {
  find(path.slice(0, path.lastIndexOf("/")) || "/");
  if (files.has(path)) fail("EEXIST");
  files.set(path, inode);
}

// change gives a file a size, and returns its bytes for writing.
/** @param {Inode} inode @param {number} size */
function change(inode, size) {
  let bytes = inode.bytes ?? fail("EISDIR");
  if (size > bytes.length) {
    inode.bytes = new Uint8Array(Math.max(size, 2 * bytes.length));
    inode.bytes.set(bytes);
    bytes = inode.bytes;
  }
  bytes.fill(0, size, inode.size);
  inode.size = size;
  for (const [path, kept] of stored) if (kept === inode) stored.set(path, null);
  return bytes;
}

/** @param {Inode} inode */
const stat = ({ bytes, size }) => ({
  dev: 0, ino: 0, mode: bytes ? 0o100600 : 0o40700, nlink: 1, uid: 0, gid: 0, rdev: 0, size, blksize: 512, blocks: 0,
  atimeMs: 0, mtimeMs: 0, ctimeMs: 0, isDirectory: () => !bytes,
});

/** @param {IDBTransaction} transaction @returns {Promise<unknown>} */
const finished = (transaction) => new Promise((resolve, reject) => {
  transaction.oncomplete = resolve;
  transaction.onabort = () => reject(transaction.error);
});

// A sync that has nothing to store must still wait for the one before, and fail if that has.
let synced = Promise.resolve();

async function store() {
  const transaction = (database ?? fail("EIO")).transaction(table, "readwrite", { durability: "strict" }), rows = transaction.objectStore(table);
  for (const path of stored.keys()) if (!files.has(path)) stored.delete(path), rows.delete(path);
  for (const [path, inode] of files) {
    if (stored.get(path) === inode) continue;
    rows.put({ bytes: inode.bytes?.slice(0, inode.size), size: inode.size }, path);
    stored.set(path, inode);
  }
  await finished(transaction);
}

/** @param {number} descriptor @param {Uint8Array} bytes */
function writeSync(descriptor, bytes) {
  (descriptor === 2 ? console.error : console.log)(new TextDecoder().decode(bytes));
  return bytes.length;
}

// These are the calls of Node's fs that Go makes, without their callbacks.
const calls = {
  /** @param {string} path @param {number} how */
  open(path, how) {
    if (how & flags.O_CREAT && (how & flags.O_EXCL || !files.has(path))) create(path, { bytes: new Uint8Array(), size: 0 });
    if (how & flags.O_TRUNC) change(find(path), 0);
    open.set(++lastDescriptor, { inode: find(path), at: 0, appends: Boolean(how & flags.O_APPEND) });
    return lastDescriptor;
  },
  /** @param {number} descriptor @param {Uint8Array} into @param {number} from @param {number} length @param {number | null} at */
  read(descriptor, into, from, length, at) {
    const file = opened(descriptor), start = at ?? file.at;
    const got = (file.inode.bytes ?? fail("EISDIR")).subarray(start, Math.min(start + length, file.inode.size));
    into.set(got, from);
    if (at === null) file.at += got.length;
    return got.length;
  },
  /** @param {number} descriptor @param {Uint8Array} bytes @param {number} from @param {number} length @param {number | null} at */
  write(descriptor, bytes, from, length, at) {
    if (descriptor <= 2) return writeSync(descriptor, bytes);
    const file = opened(descriptor), start = file.appends ? file.inode.size : at ?? file.at;
    change(file.inode, Math.max(file.inode.size, start + length)).set(bytes.subarray(from, from + length), start);
    if (at === null) file.at = start + length;
    return length;
  },
  /** @param {string} from @param {string} to */
  rename(from, to) {
    for (const path of [from, ...below(from)]) {
      const inode = find(path);
      files.delete(path);
      files.set(to + path.slice(from.length), inode);
    }
  },
  fsync: () => (synced = synced.then(store)),
  close: (/** @type {number} */ descriptor) => void open.delete(descriptor),
  fstat: (/** @type {number} */ descriptor) => stat(opened(descriptor).inode),
  stat: (/** @type {string} */ path) => stat(find(path)),
  lstat: (/** @type {string} */ path) => stat(find(path)),
  mkdir: (/** @type {string} */ path) => create(path, { size: 0 }),
  readdir: (/** @type {string} */ path) => below(path).map((other) => other.slice(path.length).replace(/^\//, "")).filter((name) => !name.includes("/")),
  unlink: (/** @type {string} */ path) => void (find(path).bytes ? files.delete(path) : fail("EISDIR")),
  rmdir: (/** @type {string} */ path) => void (find(path).bytes ? fail("ENOTDIR") : below(path).length > 0 ? fail("ENOTEMPTY") : files.delete(path)),
  link: (/** @type {string} */ from, /** @type {string} */ to) => create(to, find(from)),
  ftruncate: (/** @type {number} */ descriptor, /** @type {number} */ size) => void change(opened(descriptor).inode, size),
  chmod() {}, fchmod() {}, utimes() {},
};

/** Go knows only errors with a code. @param {Error & { code?: unknown }} error */
const coded = (error) => (typeof error?.code === "string" ? error : { code: error?.name === "QuotaExceededError" ? "ENOSPC" : "EIO" });

// install puts the folder behind Go's package os. It comes after wasm_exec.js, whose other calls refuse, and before the program.
export function install() {
  const { fs, process, path } = /** @type {{ fs: Record<string, unknown>, process: object, path: object }} */ (/** @type {unknown} */ (globalThis));
  Object.assign(fs, { constants: flags });
  Object.assign(process, { cwd: () => "/" });
  Object.assign(path, { resolve: (/** @type {string} */ absolute) => absolute });
  for (const [name, call] of Object.entries(calls)) {
    fs[name] = (/** @type {unknown[]} */ ...args) => {
      const answer = /** @type {(error: unknown, result?: unknown) => void} */ (args.pop());
      new Promise((resolve) => resolve(Reflect.apply(call, null, args))).then((result) => answer(null, result), (error) => answer(coded(error)));
    };
  }
}

/** @param {string} name @returns {Promise<void>} */
const lockForGood = (name) => new Promise((resolve, reject) => navigator.locks.request(name, () => new Promise(() => resolve())).catch(reject));

// mount waits for the lock on a home, keeps that for as long as the tab lives, and loads the home.
/** @param {string} home */
export async function mount(home) {
  if (database) return;
  await lockForGood(home);
  const opening = indexedDB.open(home);
  opening.onupgradeneeded = () => opening.result.createObjectStore(table);
  await new Promise((resolve, reject) => {
    opening.onsuccess = resolve;
    opening.onerror = () => reject(new Error(`this browser lets the page keep no data, and it must keep your key: ${opening.error?.message}`));
  });
  const transaction = opening.result.transaction(table), paths = transaction.objectStore(table).getAllKeys(), inodes = transaction.objectStore(table).getAll();
  await finished(transaction);
  paths.result.forEach((path, i) => [files, stored].forEach((map) => map.set(String(path), inodes.result[i])));
  database = opening.result;
}
