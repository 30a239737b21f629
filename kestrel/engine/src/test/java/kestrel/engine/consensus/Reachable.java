package kestrel.engine.consensus;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an object keeps in memory, through the engine's own fields and the collections in them. */
final class Reachable {
  private Reachable() {}

  static <T> List<T> from(Object root, Class<T> type) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> unread = new ArrayDeque<>(List.of(root));
    while (unread.poll() instanceof Object next) {
      if (seen.add(next)) {
        heldBy(next).filter(Objects::nonNull).forEach(unread::add);
      }
    }
    return seen.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private static Stream<?> heldBy(Object holder) {
    return switch (holder) {
      case Collection<?> items -> items.stream();
      case Map<?, ?> map -> Stream.of(map.keySet(), map.values());
      case Object _ when holder.getClass().getName().startsWith("kestrel.engine.") ->
          Stream.of(holder.getClass().getDeclaredFields())
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .map(field -> valueOf(field, holder));
      default -> Stream.empty();
    };
  }

  private static @Nullable Object valueOf(Field field, Object holder) {
    try {
      field.setAccessible(true);
      return field.get(holder);
    } catch (IllegalAccessException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }
}
