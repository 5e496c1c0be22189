// What the browser keeps through a reload.

/** A Stored value lasts only until the page is closed if the browser has no storage, or no room. @template {object} T */
export class Stored {
  /** @param {string} name @param {T} empty */
  constructor(name, empty) {
    this.name = name;
    this.value = empty;
    this.load();
  }

  load() {
    try {
      Object.assign(this.value, JSON.parse(localStorage.getItem(this.name) || "{}"));
    } catch {
      // It stays as it is.
    }
  }

  /** @param {Partial<T>} changes */
  save(changes) {
    Object.assign(this.value, changes);
    try {
      localStorage.setItem(this.name, JSON.stringify(this.value));
    } catch {
      // The next change tries again.
    }
  }
}
