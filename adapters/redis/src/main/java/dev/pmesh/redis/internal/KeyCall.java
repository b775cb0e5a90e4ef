package dev.pmesh.redis.internal;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.redis.internal.Command.Way;
import dev.pmesh.redis.internal.Key.Use;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A command with keys. One that changes a key reads it first, and seals the result. It takes that
 * read for granted while the key has the very seal that it would write, or is absent and that tells
 * nothing more. Otherwise the script changes nothing and gives the key's state, and the call is
 * planned again.
 */
final class KeyCall extends Call {
  /** Lua's stack takes 8,000 values. */
  private static final int MOST_ARGUMENTS = 7_900;

  private static final byte[] GET = Reply.of("GET");

  private static final Set<String> CONDITIONS = Set.of("NX", "XX", "GET", "KEEPTTL");

  private final String name;
  private final byte[][] given;
  private boolean mayRemove;
  private boolean givesString;

  final List<Key> keys = new ArrayList<>(1);
  Way way;

  /** With the seals in the values. */
  byte[][] arguments;

  /** Has the zone's label as it was when the command was given, if the command changes keys. */
  private @Nullable Zone origin;

  /** The type of the one collection that it reads, if that is all that it does. */
  final CollectionRead.@Nullable Type collection;

  /** Whether its keys have the states in which it ran. */
  boolean scripted;

  private Label written = Label.PUBLIC;

  int attempts;

  /** An argument that the server would not take either. */
  static final class Malformed extends RuntimeException {
    Malformed(String error) {
      super(error, null, false, false);
    }
  }

  KeyCall(Keyspaces keyspaces, Zone zone, String name, Command command, byte[][] given) {
    super(zone, null);
    this.name = name;
    this.given = given;
    this.arguments = given;
    this.way = command.way();
    this.mayRemove = command.mayRemove();
    this.givesString = name.equals("GETSET") || name.equals("GETDEL") || name.equals("GETEX");
    this.collection =
        way == Way.READ && command.keys() == Command.Keys.FIRST
            ? CollectionRead.Type.of(name)
            : null;
    readOptions(keyspaces);
    findKeys(keyspaces, zone, command.keys());
    if (given.length > MOST_ARGUMENTS && !isPlain() && way != Way.DELETE) {
      throw Session.untraceable(keyspaces, name + " with over " + MOST_ARGUMENTS + " arguments");
    }
  }

  private void readOptions(Keyspaces keyspaces) {
    switch (name) {
      case "SET" -> {
        for (int at = 3; at < given.length; at++) {
          String option = Session.word(given[at]);
          boolean expires = option.startsWith("EX") || option.startsWith("PX");
          if (!expires && !CONDITIONS.contains(option)) {
            // A later server's IFEQ would compare the value with its seal.
            throw new Malformed("ERR syntax error");
          }
          mayRemove |= expires || option.equals("KEEPTTL");
          givesString |= option.equals("GET");
          way = expires ? way : Way.SWAP;
          at += expires ? 1 : 0;
        }
      }
      case "STRLEN", "GETRANGE" -> {
        require(given.length == (name.equals("STRLEN") ? 2 : 4));
        arguments = new byte[][] {GET, given[1]};
        for (int at = 2; at < given.length; at++) {
          var unused = number(at);
        }
      }
      case "COPY" -> {
        if (given.length > 4) {
          throw Session.untraceable(keyspaces, "COPY to another database");
        }
      }
      default -> {}
    }
  }

  private void findKeys(Keyspaces keyspaces, Zone zone, Command.Keys layout) {
    Use use =
        switch (way) {
          case GET, READ -> Use.READ;
          case SET, DELETE -> Use.REPLACED;
          default -> Use.CHANGED;
        };
    int end = given.length;
    switch (layout) {
      case FIRST -> add(keyspaces, zone, 1, 2, 1, use);
      case ALL -> add(keyspaces, zone, 1, end, 1, use);
      case PAIRS -> add(keyspaces, zone, 1, end, 2, use);
      case TWO -> add(keyspaces, zone, 1, 3, 1, use);
      case RENAME, COPY -> {
        boolean copies = layout == Command.Keys.COPY;
        add(keyspaces, zone, 1, 2, 1, copies ? Use.READ : Use.CHANGED);
        add(keyspaces, zone, 2, 3, 1, copies ? Use.CHANGED : Use.REPLACED);
      }
      case COUNTED -> add(keyspaces, zone, 2, 2 + number(1), 1, use);
      case INTO_FROM, INTO_ALL, INTO_COUNTED -> {
        add(keyspaces, zone, 1, 2, 1, Use.REPLACED);
        if (layout == Command.Keys.INTO_COUNTED) {
          add(keyspaces, zone, 3, 3 + number(2), 1, Use.READ);
        } else {
          add(keyspaces, zone, 2, layout == Command.Keys.INTO_ALL ? end : 3, 1, Use.READ);
        }
      }
    }
    require(!carriesValues() || valueAt(keys.get(keys.size() - 1)) < end);
  }

  private void add(Keyspaces keyspaces, Zone zone, int from, long to, int step, Use use) {
    require(from < to && to <= given.length);
    for (int at = from; at < to; at += step) {
      if (Stored.isNote(given[at])) {
        throw Session.untraceable(keyspaces, name + " of a key that holds a label");
      }
      keys.add(new Key(keyspaces.of(zone, given[at]), given[at], at, use));
    }
  }

  private void require(boolean enough) {
    if (!enough) {
      throw new Malformed(
          "ERR wrong number of arguments for '" + name.toLowerCase(Locale.ROOT) + "' command");
    }
  }

  private long number(int at) {
    require(at < given.length);
    Long number = Longs.tryParse(Reply.text(given[at]));
    if (number == null) {
      throw new Malformed("ERR value is not an integer or out of range");
    }
    return number;
  }

  /** Whether the server can run it with no script. */
  boolean isPlain() {
    return way == Way.GET || way == Way.SET;
  }

  /** Whether what one of its keys has can decide what another gets. */
  boolean crossesKeys() {
    return way == Way.MOVE || (way == Way.SWAP && keys.size() > 1);
  }

  boolean fitsTheScript() {
    return given.length <= MOST_ARGUMENTS || way == Way.DELETE;
  }

  ByteBuffer nameOf(Key key) {
    return ByteBuffer.wrap(given[key.index]);
  }

  private boolean carriesValues() {
    return way == Way.SET || (way == Way.SWAP && !name.equals("GETDEL"));
  }

  private int valueAt(Key key) {
    return key.index + (name.endsWith("SETEX") ? 2 : 1);
  }

  /** Checks the command as it is given. */
  void plan() {
    Zone own = requireNonNull(zone);
    if (way == Way.GET || way == Way.READ) {
      ask(own);
    } else if (way == Way.SET || way == Way.DELETE) {
      seal(own, own.label());
    } else {
      origin = snapshot(own);
      planIn(origin.subZone());
    }
    direct = isPlain() ? arguments : null;
  }

  static Zone snapshot(Zone zone) {
    var unused = zone.label(); // It takes in what the process has gained.
    return zone.subZone();
  }

  /** Whether the script may find its keys otherwise than it expects. */
  boolean mayBounce() {
    return origin != null;
  }

  /** Checks it again, with the states that the script has found. */
  void replan() {
    planIn(requireNonNull(origin).subZone());
  }

  /** Reads the keys' states into a zone of the call's own, and seals its writes with the result. */
  void planIn(Zone work) {
    if (way != Way.SET && way != Way.DELETE) {
      ask(work);
    }
    for (Key key : keys) {
      if (way == Way.DELETE && key.isSeen()) {
        // A transaction must not run if its reply will be blocked. No write depends on a count.
        var unused = key.readCounted(work.subZone());
      }
      if (key.use == Use.REPLACED || key.renewed) {
        continue;
      }
      if (key.isSeen()) {
        key.readState(work);
      } else if (mayRemove && key.store.rules().whyClosed() != null) {
        // Its reply would be blocked whatever the key has, and a pop must lose no item by that.
        Denied.unless(key.store.readLabelled(work, key.item, Label.PUBLIC));
      }
    }
    seal(work, work.label());
  }

  /** The state in which the script may take a key. It is asked just before the script is sent. */
  byte[] judged(Key key) {
    boolean mayMake =
        !key.isSeen()
            && key.use == Use.CHANGED
            && keys.size() == 1
            && key.store.coversAbsence(written, key.item);
    return mayMake ? Key.NOTHING : key.state;
  }

  private void ask(Zone asker) {
    for (Key key : keys) {
      Denied.unless(key.store.ask(asker, key.item.absent()));
    }
  }

  private void seal(Zone writer, Label label) {
    written = label;
    if (carriesValues()) {
      arguments = given.clone();
    }
    for (Key key : keys) {
      if (way == Way.DELETE) {
        Denied.unless(key.store.prepare(writer, label, key.item.absent()));
      } else if (key.use != Use.READ) {
        KeyItem item = mayRemove ? key.item.vanishing() : key.item;
        key.seal = Denied.unless(key.store.prepare(writer, label, item)).seal(item);
        if (carriesValues()) {
          arguments[valueAt(key)] = Stored.wrap(key.seal, given[valueAt(key)]);
        }
      }
    }
  }

  @Override
  Object check(Object reply) {
    return checkIn(requireNonNull(zone), reply);
  }

  Object checkIn(Zone reader, Object reply) {
    if (way == Way.DELETE) {
      return scripted ? countDeleted(reader) : reply;
    }
    if (way == Way.GET && !(reply instanceof Reply.Failure)) {
      return strings(reader, reply);
    }
    for (Key key : keys) {
      if (scripted && key.use != Use.REPLACED) {
        key.readState(reader);
      } else if (!scripted && Reply.fails(reply, "WRONGTYPE")) {
        // It tells that some collection is there, whose seal has not come along.
        Denied.unless(key.store.readSummary(reader));
      }
    }
    if (!(reply instanceof byte[] text)) {
      boolean pops = given.length > 2 && (name.equals("LPOP") || name.equals("RPOP"));
      return pops && reply == Reply.Nil.STRING ? Reply.Nil.ARRAY : reply;
    }
    boolean counts = name.equals("HINCRBY") || (way == Way.EDIT && !name.equals("INCRBYFLOAT"));
    return givesString
        ? keys.get(0).readString(reader, text)
        : counts ? (Object) Long.valueOf(Reply.text(text)) : text;
  }

  private long countDeleted(Zone reader) {
    long deleted = 0;
    for (Key key : keys) {
      deleted += key.readCounted(reader) ? 1 : 0;
    }
    return deleted;
  }

  private Object strings(Zone reader, Object reply) {
    if (reply instanceof List<?> stored) {
      List<Object> values = new ArrayList<>(keys.size());
      for (int i = 0; i < keys.size(); i++) {
        values.add(keys.get(i).readString(reader, stored.get(i)));
      }
      return values;
    }
    Object found = keys.get(0).readString(reader, reply);
    if (arguments == given) {
      return found;
    }
    ByteBuffer value = found instanceof ByteBuffer bytes ? bytes : ByteBuffer.allocate(0);
    return name.equals("STRLEN") ? (Object) (long) value.remaining() : range(value);
  }

  /** As GETRANGE: both ends count, and a negative one is from the value's end. */
  private Object range(ByteBuffer value) {
    long start = number(2);
    long end = number(3);
    long from = Math.max(0, start < 0 ? value.remaining() + start : start);
    long to = Math.min(value.remaining() - 1, Math.max(0, end < 0 ? value.remaining() + end : end));
    return from > to || (start < 0 && end < 0 && start > end)
        ? Key.NOTHING
        : value.slice(value.position() + (int) from, (int) (to - from) + 1);
  }
}
