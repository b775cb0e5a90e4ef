package dev.pmesh.weaver.files;

import static java.util.Objects.requireNonNullElse;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.policy.Label;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotLinkException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The label of a name that labelled code has given a file or folder. The file itself keeps it, so
 * it goes when the file does. The folder keeps it until the file is there, and for symbolic links,
 * which take no attributes.
 */
final class Names {
  private static final String OWN = "name";
  private static final String LINKS = "links";

  /** As many as Linux follows. */
  private static final int MAX_LINKS = 40;

  /** The names that this process is making. */
  private static final Set<Coming> COMING = ConcurrentHashMap.newKeySet();

  /** By canonical path, for all names in a folder whose files take no attributes. */
  private static final Map<String, Label> OF_FOLDERS = new ConcurrentHashMap<>();

  private Names() {}

  /**
   * Call it after the check of a call that may make the name, and run the result after the call.
   */
  static @Nullable Runnable expect(Object path) {
    Zone zone = Exits.uncheckedWriter();
    if (zone == null) {
      return null;
    }
    File file = new File(path.toString()).getAbsoluteFile();
    return file.exists() ? null : expect(file, zone.label());
  }

  /**
   * As {@link #expect}, for a call that may put another file under the name, which stays. A link
   * brings along the label that its folder has kept for it, and that of the code that chose it.
   */
  static @Nullable Runnable expectFrom(Object source, Object path) throws IOException {
    File file = new File(path.toString()).getAbsoluteFile();
    if (!Exits.everGuarded()) {
      return null;
    }
    File from = new File(source.toString());
    boolean replaces = file.exists() || isALink(file);
    boolean isLink = isALink(from);
    Zone zone = isLink || !replaces ? Exits.uncheckedWriter() : null;
    Label kept =
        (zone == null ? Label.PUBLIC : zone.label())
            .join(replaces ? labelOf(file) : Label.PUBLIC)
            .join(isLink ? labelOf(from) : Label.PUBLIC);
    return Exits.isPublic(kept) ? null : expect(file, kept);
  }

  /** As {@link #expect}, for a call that deletes the file and makes another under its name. */
  static @Nullable Runnable expectAgain(Path path) throws IOException {
    if (!Exits.everGuarded() || path.getFileSystem() != FileSystems.getDefault()) {
      return null;
    }
    File file = path.toFile().getAbsoluteFile();
    Label kept = file.exists() || isALink(file) ? labelOf(file) : Label.PUBLIC;
    return Exits.isPublic(kept) ? null : expect(file, kept);
  }

  private static Runnable expect(File file, Label label) {
    Coming name = new Coming(file, label);
    // Two calls may be making one name, and the first to end clears what both have stored.
    COMING.add(name);
    boolean unused = stores(whileComing(file), name.label);
    return name;
  }

  private static final class Coming implements Runnable {
    final File file;
    final Label label;

    Coming(File file, Label label) {
      this.file = file;
      this.label = label;
    }

    boolean is(File other) {
      return file.getName().equals(other.getName())
          && Contents.key(folder(file)).equals(Contents.key(folder(other)));
    }

    @Override
    public void run() {
      boolean link = isALink(file);
      StoredLabel lasting =
          link ? ofFolder(file, LINKS) : StoredLabel.of(file.getPath()).ofIts(OWN);
      if ((link || file.exists()) && !stores(lasting, label)) {
        OF_FOLDERS.merge(Contents.key(folder(file)), label, Label::join);
      }
      whileComing(file).clear();
      COMING.remove(this);
    }
  }

  private static boolean stores(StoredLabel where, Label label) {
    try {
      return where.add(label, null);
    } catch (IOException noRoom) {
      return false;
    }
  }

  /** It looks where the label is first, and then where that moves to. */
  static Label labelOf(File entry) throws IOException {
    File file = entry.getAbsoluteFile();
    Label all = orPublic(whileComing(file).find());
    for (Coming name : COMING) {
      all = name.is(file) ? all.join(name.label) : all;
    }
    all = all.join(orPublic(StoredLabel.of(file.getPath()).ofIts(OWN).find()));
    Label ofLinks = ofFolder(file, LINKS).find();
    if (ofLinks != null && isALink(file)) {
      all = all.join(ofLinks);
    }
    if (!OF_FOLDERS.isEmpty()) {
      all = all.join(orPublic(OF_FOLDERS.get(Contents.key(folder(file)))));
    }
    // A file that has gone since it was listed has taken its label along.
    return Places.now() == null || file.exists() || isALink(file)
        ? all
        : all.join(orPublic(Places.labelOf(file.getPath())));
  }

  /** The label of the symbolic links that a path leads through. Data may have chosen their ends. */
  static Label ofLinksTo(@Nullable File path) throws IOException {
    Label all = Label.PUBLIC;
    if (path != null && Exits.everGuarded()) {
      List<File> links = new ArrayList<>();
      try {
        findLinks(path.getAbsoluteFile(), links);
      } catch (NoSuchFileException | NotLinkException changedMeanwhile) {
        all = orPublic(Places.labelOf(path.getPath()));
      }
      for (File link : links) {
        all = all.join(labelOf(link));
      }
    }
    return all;
  }

  private static void findLinks(File path, List<File> found) throws IOException {
    if (path.getPath().startsWith("/proc/")) {
      return;
    }
    for (File part = path; part != null && found.size() < MAX_LINKS; part = part.getParentFile()) {
      if (isALink(part)) {
        found.add(part);
        Path link = part.toPath();
        findLinks(link.resolveSibling(Files.readSymbolicLink(link)).toFile(), found);
      }
    }
  }

  private static Label orPublic(@Nullable Label label) {
    return requireNonNullElse(label, Label.PUBLIC);
  }

  private static StoredLabel whileComing(File file) {
    return ofFolder(file, "coming-" + Integer.toHexString(file.getName().hashCode()));
  }

  private static StoredLabel ofFolder(File file, String part) {
    return StoredLabel.of(folder(file)).ofIts(part);
  }

  private static String folder(File file) {
    return requireNonNullElse(file.getParent(), File.separator);
  }

  static boolean isALink(File file) {
    try {
      return Files.isSymbolicLink(file.toPath());
    } catch (InvalidPathException noSuchFile) {
      return false;
    }
  }
}
