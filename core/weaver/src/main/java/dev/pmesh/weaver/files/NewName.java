package dev.pmesh.weaver.files;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A link or move that is under way. A writer checks its name too, as it may appear at any moment.
 */
final class NewName {
  private static final Set<NewName> PENDING = ConcurrentHashMap.newKeySet();

  private final String from;

  /** The policy may list the name as it was given, or with its symbolic links resolved. */
  private final List<String> to;

  private NewName(String from, List<String> to) {
    this.from = from;
    this.to = to;
  }

  static NewName begin(String source, String target) {
    String real = Contents.keyOfNew(target);
    String given = Places.absolute(target);
    FolderLinks.note(real, given);
    NewName name = new NewName(Contents.key(source), List.of(real, given));
    PENDING.add(name);
    return name;
  }

  /** Call it once the system has answered, whatever it said. */
  void end() {
    PENDING.remove(this);
  }

  /** What the file with this real name is about to be called. */
  static List<String> expectedFor(String file) {
    List<String> names = new ArrayList<>();
    for (NewName name : PENDING) {
      if (file.equals(name.from) || file.startsWith(name.from + "/")) {
        name.to.forEach(target -> names.add(target + file.substring(name.from.length())));
      }
    }
    return names;
  }
}
