package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import java.io.InputStream;
import java.io.Reader;
import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/**
 * A call of a library's object that reads from a stream, and so may read ahead. It is a write if
 * labelled data was read meanwhile.
 *
 * @param reads the count when the call began
 */
record Parsing(Call call, Backing backing, long reads) implements Effect {
  static boolean isDoneBy(Class<?> type) {
    return type.getClassLoader() != null
        && Backing.fieldsOf(type).stream()
            .map(Field::getType)
            .anyMatch(field -> field == Reader.class || field == InputStream.class);
  }

  @Override
  public Effect before(Object parser, @Nullable Object first, @Nullable Object last) {
    backing.read(parser);
    return new Parsing(call, backing, Custody.reads());
  }

  @Override
  public void after(Object parser, @Nullable Object first, @Nullable Object result) {
    if (Custody.reads() != reads) {
      Stamps.write(parser, call);
    }
    backing.read(parser);
  }
}
