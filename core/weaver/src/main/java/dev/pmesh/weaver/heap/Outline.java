package dev.pmesh.weaver.heap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.MapMaker;
import dev.pmesh.weaver.authors.Treatment;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;

/**
 * What a woven class declares. It is read from the class file, since the class may not be loaded.
 *
 * @param methods by name and descriptor
 * @param yields those that may return what they have worked out in a scope
 * @param keepsAScope whether it has one in a field, so that any call to it may open or close that
 */
record Outline(
    String name,
    List<String> supertypes,
    Set<String> fields,
    Set<String> finals,
    Set<String> volatiles,
    Set<String> methods,
    Set<String> natives,
    Set<String> yields,
    boolean keepsAScope) {
  private static final Map<ClassLoader, Map<String, Optional<Outline>>> BY_LOADER =
      new MapMaker().weakKeys().makeMap();

  /** Null unless the class is woven. */
  static @Nullable Outline of(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null || type.isArray() || type.isHidden()
        ? null
        : of(Type.getInternalName(type), loader);
  }

  /** Null unless the class is woven and its file can be found. */
  static @Nullable Outline of(String name, ClassLoader loader) {
    Map<String, Optional<Outline>> known = known(loader);
    Optional<Outline> outline = known.get(name);
    if (outline == null) {
      // With no lock, since reading a resource may load classes.
      outline =
          Optional.ofNullable(Treatment.of(name) == Treatment.WOVEN ? read(name, loader) : null);
      known.putIfAbsent(name, outline);
    }
    return outline.orElse(null);
  }

  /** Notes a class that is being defined. Gives null if it is not to be woven after all. */
  static @Nullable Outline define(ClassNode file, ClassLoader loader) {
    Outline outline = of(file);
    known(loader).put(file.name, Optional.ofNullable(outline));
    return outline;
  }

  private static Map<String, Optional<Outline>> known(ClassLoader loader) {
    return BY_LOADER.computeIfAbsent(loader, first -> new ConcurrentHashMap<>());
  }

  private static @Nullable Outline read(String name, ClassLoader loader) {
    byte[] file = Code.fileOf(name, loader);
    if (file == null) {
      return null;
    }
    boolean opensScopes = new String(file, ISO_8859_1).contains(VariableWeaver.SCOPE);
    return of(Code.parse(file, opensScopes ? ClassReader.SKIP_DEBUG : ClassReader.SKIP_CODE));
  }

  private static @Nullable Outline of(ClassNode file) {
    // What protoc writes fills its caches on a read, so it is opaque like its library.
    if (file.superName == null || file.superName.startsWith("com/google/protobuf/")) {
      return null;
    }
    return new Outline(
        file.name,
        Stream.concat(Stream.of(file.superName), file.interfaces.stream()).toList(),
        file.fields.stream().map(field -> field.name).collect(Collectors.toUnmodifiableSet()),
        fieldsWith(Modifier.FINAL, file),
        fieldsWith(Modifier.VOLATILE, file),
        file.methods.stream()
            .map(method -> method.name + method.desc)
            .collect(Collectors.toUnmodifiableSet()),
        file.methods.stream()
            .filter(method -> Modifier.isNative(method.access))
            .map(method -> method.name + method.desc)
            .collect(Collectors.toUnmodifiableSet()),
        VariableWeaver.methodsThatYield(file),
        file.fields.stream().anyMatch(VariableWeaver::isAScope));
  }

  private static Set<String> fieldsWith(int modifier, ClassNode file) {
    return file.fields.stream()
        .filter(field -> (field.access & modifier) != 0)
        .map(field -> field.name)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** The nearest woven one of a class and its supertypes that passes the test, if any. */
  static @Nullable Outline find(String name, ClassLoader loader, Predicate<Outline> declares) {
    Outline own = of(name, loader);
    if (own == null || declares.test(own)) {
      return own;
    }
    for (String supertype : own.supertypes) {
      Outline found = find(supertype, loader, declares);
      if (found != null) {
        return found;
      }
    }
    return null;
  }
}
